/**
 * Stops a tap from doing what the reader did not mean. A guarded element takes no pointer for a moment: the whole page
 * once it has changed, and a control that toggles once it has been tapped. Keyboards and screen readers need no guard.
 */

/** The longest pause that systems still treat as a double tap. */
const GUARD_MS = 500;

const CONTROLS = "a, button, label, select, summary";
/** The controls on which a second tap would undo the first. */
const TOGGLES = ".pick, .confirm, summary";

const timers = new Map<Element, ReturnType<typeof setTimeout>>();

export function guardTaps(element: Element = document.body): void {
  element.toggleAttribute("data-guarded", true);
  clearTimeout(timers.get(element));
  const release = () => timers.delete(element) && element.removeAttribute("data-guarded");
  timers.set(element, setTimeout(release, GUARD_MS));
}

/** A hand that trembles may tap many times, so an ignored tap guards the control under it again, and no other. */
function guardAgain({ clientX: x, clientY: y }: PointerEvent): void {
  for (const control of document.querySelectorAll(`[data-guarded] :is(${CONTROLS}), [data-guarded]:is(${CONTROLS})`)) {
    const { left, right, top, bottom } = control.getBoundingClientRect();
    if (x >= left && x <= right && y >= top && y <= bottom) guardTaps(control);
  }
}

function guardToggle({ target }: MouseEvent): void {
  const toggle = (target as Element).closest(TOGGLES);
  if (toggle) guardTaps(toggle);
}

/** An ignored tap lands on whatever lies behind the control, and would take the focus there. */
function keepFocus(event: MouseEvent): void {
  if (timers.size > 0 && !(event.target as Element).closest(`${CONTROLS}, input, textarea`)) event.preventDefault();
}

export function watchTaps(signal: AbortSignal): void {
  addEventListener("pointerdown", guardAgain, { signal });
  addEventListener("mousedown", keepFocus, { signal });
  addEventListener("click", guardToggle, { signal });
}
