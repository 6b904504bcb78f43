/** Gives a member their check code, once they ask. It offers no link, since one from this page could lead anywhere. */
import { useLayoutEffect, useRef, useState } from "preact/hooks";
import type { Board } from "../client/board.ts";
import { checkCodeNeeds, tryPin } from "../client/keptcheck.ts";
import { IDLE_MS } from "../client/memory.ts";
import { onLock } from "../client/tabs.ts";
import { plainCharacters } from "../protocol/code.ts";
import { Field, Form } from "../ui/forms.tsx";
import { Action, Code, Disclosure, Fact, Notice } from "../ui/parts.tsx";
import { guardTaps } from "../ui/taps.ts";
import { useText } from "../ui/text.tsx";
import { useListeners } from "../ui/watch.ts";
import { Attendance } from "./attendance.tsx";
import { noteCopy } from "./clipboard.tsx";

/** Letters have a check link only if the page has a second host (site.md, "A member's hosts"). */
export function hasCheckLinks(board: Board): boolean {
  const nodes = [...board.urls(board.asked).values()].map((url) => `${url}/`);
  return new Set([...(board.election.manifest.page_addresses ?? []), ...nodes]).size > 1;
}

function ShownCode({ board, code }: { board: Board; code: string }) {
  const { t } = useText();
  const shown = useRef<HTMLDivElement>(null);
  const [copying, setCopying] = useState<"copied" | "copyYourself">();
  useListeners((signal) => {
    addEventListener("copy", noteCopy, { signal });
    shown.current?.focus(); // The button that had the focus has gone.
    guardTaps();
  }, []);
  async function copy() {
    const text = shown.current?.querySelector("code");
    if (text) getSelection()?.selectAllChildren(text);
    await navigator.clipboard.writeText(code); // A page without HTTPS has no clipboard.
    noteCopy();
    setCopying("copied");
  }
  return (
    <div class="stack tight" ref={shown} tabIndex={-1}>
      <p>{t(hasCheckLinks(board) ? "checkByLetter" : "checkByAddress")}</p>
      <dl class="facts check-code">
        <Fact label="checkCode" wide>
          <Code>{code}</Code>
        </Fact>
      </dl>
      <p class="muted">{t("checkCodeCare")}</p>
      <div class="actions">
        <Action label="copy" onClick={() => void copy().catch(() => setCopying("copyYourself"))} />
        <span role="status">{copying && t(copying)}</span>
      </div>
    </div>
  );
}

function PinForm({ onCode }: { onCode: (code: string) => void }) {
  const { t } = useText();
  const [typed, setTyped] = useState("");
  const [wrong, setWrong] = useState(false);
  function submit() {
    if (!typed.trim()) return; // A second tap spends no try.
    const code = tryPin(plainCharacters(typed));
    if (code) onCode(code);
    setWrong(!code);
    setTyped("");
  }
  if (checkCodeNeeds() !== "pin") return <Notice tone="warn">{t("checkMissingText")}</Notice>;
  return (
    <Form onSubmit={submit}>
      <Field label={t("pinAsk")} value={typed} onInput={setTyped} error={wrong ? "pinWrong" : undefined} focus />
      <div class="actions">
        <button class="button">{t("continue")}</button>
      </div>
    </Form>
  );
}

interface OfferProps {
  board: Board;
  /** Without it, the reader is asked for the PIN. */
  code?: string;
  /** Hears whether the code is on the screen. Without this no visit watches over the code, which then hides by itself. */
  onShown?: (shown: boolean) => void;
}

export function CheckCodeOffer({ board, code, onShown }: OfferProps) {
  const { t } = useText();
  const [asked, setAsked] = useState(false);
  const [unlocked, setUnlocked] = useState<string>();
  const shown = asked ? (code ?? unlocked) : undefined;
  function hide() {
    setAsked(false);
    setUnlocked(undefined);
  }
  useListeners((signal) => onLock(hide, signal), [asked]);
  useLayoutEffect(() => {
    onShown?.(!!shown);
    return () => onShown?.(false);
  }, [!shown]);
  return (
    <section class="card screen-only">
      <h2>{t("checkTitle")}</h2>
      {shown ? (
        <ShownCode board={board} code={shown} />
      ) : asked ? (
        <PinForm onCode={setUnlocked} />
      ) : (
        <div class="actions">
          <Action label="checkCodeShow" onClick={() => setAsked(true)} />
        </div>
      )}
      {shown && !onShown && <Attendance awayMs={IDLE_MS} onGone={hide} />}
    </section>
  );
}

/** Stands on a receipt whose check code this tab lacks. The member may have written it down. */
export function NoCheckCode({ onCheck }: { onCheck: () => void }) {
  const { t } = useText();
  return (
    <div class="card screen-only">
      <div class="actions">
        <Action label="checkTitle" onClick={onCheck} />
      </div>
      <Disclosure title="checkCodeGoneTitle">
        <p>{t("checkMissingText")}</p>
      </Disclosure>
    </div>
  );
}
