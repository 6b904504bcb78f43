/** Gives a member their check code. It offers no link, since one from this page could lead anywhere. */
import { useRef, useState } from "preact/hooks";
import type { Board } from "../client/board.ts";
import { Action, Code, Disclosure, Fact, Notice } from "../ui/parts.tsx";
import { useText } from "../ui/text.tsx";
import { useListeners } from "../ui/watch.ts";
import { noteCopy } from "./clipboard.tsx";

/** Letters have a check link only if the page has a second host (site.md, "A member's hosts"). */
function hasCheckLinks(board: Board): boolean {
  const nodes = [...board.urls(board.asked).values()].map((url) => `${url}/`);
  return new Set([...(board.election.manifest.page_addresses ?? []), ...nodes]).size > 1;
}

export function CheckCodeCard({ board, code, pin }: { board: Board; code: string; pin?: string }) {
  const { t } = useText();
  const shown = useRef<HTMLDListElement>(null);
  const [copying, setCopying] = useState<"copied" | "copyYourself">();
  useListeners((signal) => addEventListener("copy", noteCopy, { signal }), []);
  async function copy() {
    const text = shown.current?.querySelector("code");
    if (text) getSelection()?.selectAllChildren(text);
    await navigator.clipboard.writeText(code); // A page without HTTPS has no clipboard.
    noteCopy();
    setCopying("copied");
  }
  return (
    <section class="card screen-only">
      <h2>{t("checkTitle")}</h2>
      {pin && <Notice tone="warn">{t("pinNote", { pin })}</Notice>}
      <p>{t(hasCheckLinks(board) ? "checkByLetter" : "checkByAddress")}</p>
      <dl class="facts check-code" ref={shown}>
        <Fact label="checkCode" wide>
          <Code>{code}</Code>
        </Fact>
      </dl>
      <p class="muted">{t("checkCodeCare")}</p>
      <div class="actions">
        <Action label="copy" onClick={() => void copy().catch(() => setCopying("copyYourself"))} />
        <span role="status">{copying && t(copying)}</span>
      </div>
    </section>
  );
}

export function NoCheckCode() {
  const { t } = useText();
  return (
    <div class="card extras screen-only">
      <Disclosure title="checkCodeGoneTitle">
        <p>{t("checkMissingText")}</p>
      </Disclosure>
    </div>
  );
}
