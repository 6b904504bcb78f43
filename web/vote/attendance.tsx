/** Notices that the member has left a shared device, whether or not the page is still in view. */
import { useRef, useState } from "preact/hooks";
import { IDLE_MS, WARNING_MS } from "../client/memory.ts";
import { onAbsence } from "../client/tabs.ts";
import { Action, Dialog } from "../ui/parts.tsx";
import { useText } from "../ui/text.tsx";
import { useListeners } from "../ui/watch.ts";

/** A screen reader or a voice command may give no event but `click`. The page's own scrolling is no input. */
const INPUTS = ["pointerdown", "pointermove", "wheel", "keydown", "input", "click"];

interface AttendanceProps {
  /** How long the page may be out of view. */
  awayMs: number;
  /** Gives no warning, since another `Attendance` does. */
  silent?: boolean;
  onGone: () => void;
}

/** After a time without input it warns, and any input then gives the whole time again, as often as needed (WCAG 2.2.1). */
export function Attendance({ awayMs, silent, onGone }: AttendanceProps) {
  const { t } = useText();
  const [warning, setWarning] = useState(false);
  const latest = useRef(onGone);
  latest.current = onGone;
  const gone = () => latest.current();
  useListeners((signal) => onAbsence(awayMs, gone, signal), [awayMs]);
  useListeners((signal) => {
    let lastInput = Date.now();
    function look() {
      const idle = Date.now() - lastInput;
      if (idle >= IDLE_MS + WARNING_MS) gone();
      else if (idle >= IDLE_MS) setWarning(true);
    }
    // A device that has slept may hear the next person's input before its timer.
    function hearInput() {
      look();
      lastInput = Date.now();
    }
    const timer = setInterval(look, 1000);
    signal.addEventListener("abort", () => clearInterval(timer));
    for (const type of INPUTS) addEventListener(type, hearInput, { signal, capture: true, passive: true });
  }, []);
  if (!warning || silent) return null;
  const close = () => setWarning(false);
  return (
    <Dialog title="idleTitle" alert onClose={close} actions={<Action label="idleStay" primary onClick={close} />}>
      <p>{t("idleText", { n: WARNING_MS / 1000 })}</p>
    </Dialog>
  );
}
