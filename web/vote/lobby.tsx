/** Everything outside a member's visit: giving the codes, the two checks that need none, and leaving. */
import { useLayoutEffect, useState } from "preact/hooks";
import type { Board } from "../client/board.ts";
import { acrossLetters, acrossReload } from "../client/memory.ts";
import type { Election } from "../protocol/manifest.ts";
import { readCode, type TypedCode } from "../ui/code.ts";
import { Heading } from "../ui/parts.tsx";
import { ReceiptCheck } from "../ui/receipt.tsx";
import { usePageLink } from "../ui/site.tsx";
import { useText } from "../ui/text.tsx";
import { ChallengeCheck } from "./challenge.tsx";
import { Action, Message } from "./screen.tsx";
import { Visit } from "./visit.tsx";
import { completeSet, Welcome } from "./welcome.tsx";

type View =
  | { readonly is: "welcome"; readonly typed: readonly string[] }
  | { readonly is: "visit"; readonly codes: readonly TypedCode[] }
  | { readonly is: "receiptTitle" | "openTitle" | "leftText" | "forgottenText" };

const START: View = { is: "welcome", typed: [] };

/** Returns the view for a link's codes, joined by those of the same member's other letters. */
function arrive(election: Election, linked: readonly string[]): View {
  const good = (texts: readonly string[]) =>
    texts.map((text) => readCode(election, text)).filter((code) => typeof code !== "string");
  const given = good(linked);
  const earlier = good(acrossLetters.read()).filter(
    ({ slot, registrar }) => slot === given[0]?.slot && given.every((code) => code.registrar !== registrar),
  );
  const typed = [...earlier.map(({ text }) => text), ...linked];
  const codes = completeSet(election, typed);
  if (codes) return { is: "visit", codes };
  const some = good(typed);
  if (some.length > 0 && some.length < election.cards.registrar.length)
    acrossLetters.write(some.map(({ text }) => text));
  return { is: "welcome", typed };
}

function afterReload(): string[] {
  const codes = acrossReload.read();
  acrossReload.write([]);
  return codes;
}

export function Lobby({ board, linked }: { board: Board; linked: readonly string[] }) {
  const { t } = useText();
  const boardPage = usePageLink(board, "/board");
  const [view, setView] = useState<View>();

  useLayoutEffect(() => {
    const parked = afterReload();
    setView(arrive(board.election, linked.length > 0 ? linked : parked));
  }, [board, linked]);

  useLayoutEffect(() => {
    if (view?.is === "visit") acrossLetters.write([]);
    // The browser may keep a page that was left, and show it to whoever presses Back.
    const hide = () => {
      acrossReload.write(view?.is === "visit" ? view.codes.map(({ text }) => text) : []);
      setView(undefined);
    };
    const show = (event: PageTransitionEvent) => event.persisted && setView(arrive(board.election, afterReload()));
    addEventListener("pagehide", hide);
    addEventListener("pageshow", show);
    return () => {
      removeEventListener("pagehide", hide);
      removeEventListener("pageshow", show);
    };
  }, [view]);

  switch (view?.is) {
    case undefined:
      return null;
    case "visit":
      return (
        <Visit
          key={view.codes.map(({ text }) => text).join()}
          board={board}
          codes={view.codes}
          onLeave={(forgotten) => setView({ is: forgotten ? "forgottenText" : "leftText" })}
        />
      );
    case "welcome":
      return (
        <Welcome
          key={view.typed.join()}
          board={board}
          given={view.typed}
          onCodes={(codes) => setView({ is: "visit", codes })}
        >
          <div class="links">
            {(["receiptTitle", "openTitle"] as const).map((is) => (
              <button key={is} class="link" onClick={() => setView({ is })}>
                {t(is)}
              </button>
            ))}
            <a class="link" href={boardPage}>
              {t("publicBoard")}
            </a>
          </div>
        </Welcome>
      );
    case "receiptTitle":
    case "openTitle":
      return (
        <div class="stack narrow">
          <Heading>{t(view.is)}</Heading>
          <div class="card">
            {view.is === "openTitle" ? <ChallengeCheck board={board} /> : <ReceiptCheck board={board} />}
          </div>
          <div class="actions">
            <Action label="back" onClick={() => setView(START)} />
          </div>
        </div>
      );
    case "leftText":
    case "forgottenText":
      return (
        <Message tone="info" icon="lock" title="leftTitle" text={view.is}>
          <div class="actions">
            <Action label="startAgain" primary onClick={() => setView(START)} />
          </div>
        </Message>
      );
  }
}
