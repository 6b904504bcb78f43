/**
 * Stops a tap from doing what the reader did not mean. A guarded element takes no pointer for a moment: the whole page
 * once it has changed, and a control that toggles once it has been tapped. Keyboards and screen readers need no guard.
 */

/** The longest pause that systems still treat as a double tap. */
const GUARD_MS = 500;

/** A control whose effect cannot be undone stays guarded for this much longer if it has appeared under the last tap. */
const FINAL_GUARD_MS = 2000;
/** How far a second tap may land from the first, in pixels. */
const SLIP = 24;

const CONTROLS = "a, button, label, select, summary";
/** The controls on which a second tap would undo the first. */
const TOGGLES = ".pick, .confirm, summary";

/** The number of guards that each element is under. */
const guards = new Map<Element, number>();
let lastTap: PointerEvent | undefined;

function guard(element: Element, milliseconds: number, then?: () => void): void {
  const add = (change: number) => {
    const count = (guards.get(element) ?? 0) + change;
    if (element.toggleAttribute("data-guarded", count > 0)) guards.set(element, count);
    else guards.delete(element);
  };
  add(1);
  setTimeout(() => {
    add(-1);
    then?.();
  }, milliseconds);
}

function underLastTap(selector: string, slip = 0): Element[] {
  const { clientX: x = NaN, clientY: y = NaN } = lastTap ?? {};
  return [...document.querySelectorAll(selector)].filter((control) => {
    const { left, right, top, bottom } = control.getBoundingClientRect();
    return x >= left - slip && x <= right + slip && y >= top - slip && y <= bottom + slip;
  });
}

/** Guards one element, or else the whole page. */
export function guardTaps(element?: Element): void {
  const guardFinal = () => underLastTap(".final", SLIP).forEach((control) => guard(control, FINAL_GUARD_MS));
  guard(element ?? document.body, GUARD_MS, element ? undefined : guardFinal);
}

/** A hand that trembles may tap many times, so an ignored tap guards the control under it again, and no other. */
function guardAgain(tap: PointerEvent): void {
  lastTap = tap;
  for (const control of underLastTap(`[data-guarded] :is(${CONTROLS}), [data-guarded]:is(${CONTROLS})`)) {
    guardTaps(control);
  }
}

function guardToggle({ target }: MouseEvent): void {
  const toggle = (target as Element).closest(TOGGLES);
  if (toggle) guardTaps(toggle);
}

/** An ignored tap lands on whatever lies behind the control, and would take the focus there. */
function keepFocus(event: MouseEvent): void {
  if (guards.size > 0 && !(event.target as Element).closest(`${CONTROLS}, input, textarea`)) event.preventDefault();
}

/** The keyboard's focus is scrolled clear of the page's bars. A tap's must not be, or the row would leave the finger. */
function padScrolling({ type }: Event): void {
  document.documentElement.style.scrollPadding = type === "keydown" ? "" : "0";
}

export function watchTaps(signal: AbortSignal): void {
  addEventListener("keydown", padScrolling, { signal });
  addEventListener("pointerdown", padScrolling, { signal });
  addEventListener("pointerdown", guardAgain, { signal });
  addEventListener("mousedown", keepFocus, { signal });
  addEventListener("click", guardToggle, { signal });
}
