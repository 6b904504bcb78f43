/**
 * Stops a tap that was meant for the old screen from landing on the new one. For a moment after the screen changes,
 * nothing on the page takes the pointer. Keyboards and screen readers need no guard, since the focus moves instead.
 */

/** The longest pause that systems still treat as a double tap. */
const GUARD_MS = 500;

let timer: ReturnType<typeof setTimeout> | undefined;

export function guardTaps(): void {
  document.body.classList.add("guarded");
  // A hand that trembles may tap many times, so each ignored tap starts the moment again.
  addEventListener("pointerdown", guardTaps);
  addEventListener("mousedown", keepFocus);
  clearTimeout(timer);
  timer = setTimeout(() => {
    document.body.classList.remove("guarded");
    removeEventListener("pointerdown", guardTaps);
    removeEventListener("mousedown", keepFocus);
  }, GUARD_MS);
}

function keepFocus(event: Event): void {
  event.preventDefault();
}
