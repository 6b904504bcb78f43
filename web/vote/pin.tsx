/**
 * Gives a check code back to a member whose links are in a shared browser's history. The next person has those links too,
 * so the member is shown a PIN, and only beside their marks or their check code. Neither it nor the code is stored.
 */
import { useState } from "preact/hooks";
import type { Board } from "../client/board.ts";
import { AWAY_MS, CHECK_CODE_MS, lastLock } from "../client/memory.ts";
import { onAbsence, onLock } from "../client/tabs.ts";
import type { Voter } from "../client/voter.ts";
import { plainCharacters } from "../protocol/code.ts";
import { Field, Form } from "../ui/forms.tsx";
import { Notice } from "../ui/parts.tsx";
import { useText } from "../ui/text.tsx";
import { useListeners } from "../ui/watch.ts";
import { CheckCodeCard } from "./checkcode.tsx";

const TRIES = 3;

let held: { tag: string; pin: string; code: string; lock: string; until: number; tries: number } | undefined;

/**
 * Keeps a check code in this tab's memory, and its time starts again when the `visit` ends. `lock` is the last lock by
 * hand before that visit, and any later one voids the code.
 */
export function holdUnderPin({ tag, pin }: Voter, code: string, lock: string, visit: AbortSignal): void {
  const kept = { tag, pin, code, lock, until: Date.now() + CHECK_CODE_MS, tries: TRIES };
  held = kept;
  visit.addEventListener("abort", () => (kept.until = Date.now() + CHECK_CODE_MS));
}

export function dropPinned(): void {
  held = undefined;
}

function heldFor(tag?: string) {
  if (held && (held.tries === 0 || Date.now() >= held.until || held.lock !== (lastLock.read()[0] ?? ""))) dropPinned();
  return held?.tag === tag ? held : undefined;
}

/** Asks a locked page's reader for the PIN of the visit with a tag, if its check code is held. */
export function PinForm({ board, tag }: { board: Board; tag?: string }) {
  const { t } = useText();
  const [typed, setTyped] = useState("");
  const [wrong, setWrong] = useState(false);
  const [code, setCode] = useState<string>();
  useListeners(
    (signal) => {
      const hide = () => setCode(undefined);
      const timer = setTimeout(hide, CHECK_CODE_MS);
      signal.addEventListener("abort", () => clearTimeout(timer));
      onAbsence(AWAY_MS, hide, signal);
      onLock(hide, signal);
    },
    [code],
  );
  function submit() {
    if (!typed.trim()) return; // A second tap spends no try.
    const kept = heldFor(tag);
    const right = kept?.pin === plainCharacters(typed);
    if (right) setCode(kept.code);
    else if (kept) kept.tries--;
    setWrong(!right);
    setTyped("");
  }
  if (!heldFor(tag)) return wrong || typed ? <Notice tone="warn">{t("checkMissingText")}</Notice> : null;
  if (code) return <CheckCodeCard board={board} code={code} />;
  return (
    <Form onSubmit={submit}>
      <Field label={t("pinAsk")} value={typed} onInput={setTyped} error={wrong ? "pinWrong" : undefined} />
      <div class="actions">
        <button class="button">{t("continue")}</button>
      </div>
    </Form>
  );
}
