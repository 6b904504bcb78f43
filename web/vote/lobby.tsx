/** Everything outside a member's visit: giving the codes, the two checks that need none, and leaving. */
import { useLayoutEffect, useState } from "preact/hooks";
import type { Board } from "../client/board.ts";
import type { Poll } from "../client/poll.ts";
import type { Link } from "../client/link.ts";
import { acrossLetters, acrossReload, chosenLanguage } from "../client/memory.ts";
import { lockOtherTabs, onLock } from "../client/tabs.ts";
import type { Election } from "../protocol/manifest.ts";
import { readCode, type TypedCode } from "../ui/code.ts";
import { Action, Heading } from "../ui/parts.tsx";
import { ReceiptCheck } from "../ui/receipt.tsx";
import { takeLink, usePageLink } from "../ui/site.tsx";
import { useText } from "../ui/text.tsx";
import { useListeners } from "../ui/watch.ts";
import { ChallengeCheck } from "./challenge.tsx";
import { useNavigation } from "./place.ts";
import { Message } from "./screen.tsx";
import { Visit, type Farewell } from "./visit.tsx";
import { completeSet, Welcome } from "./welcome.tsx";

type View =
  | { readonly is: "welcome"; readonly typed: readonly string[] }
  | { readonly is: "visit"; readonly codes: readonly TypedCode[] }
  | { readonly is: "left"; readonly farewell: Farewell };

const FAREWELLS = {
  uncast: { tone: "warn", title: "leftUncastTitle", text: "leftUncastText" },
  unconfirmed: { tone: "warn", title: "leftUnconfirmedTitle", text: "leftUnconfirmedText" },
  locked: { tone: "info", title: "leftTitle", text: "leftText" },
  erased: { tone: "info", title: "leftTitle", text: "forgottenText" },
} as const;

const CHECKS = { checkReceipt: "receiptTitle", checkTest: "openTitle" } as const;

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

function codesIn(view?: View): readonly string[] {
  return view?.is === "visit" ? view.codes.map(({ text }) => text) : view?.is === "welcome" ? view.typed : [];
}

export function Lobby({ board, link, poll }: { board: Board; link: Link; poll?: Poll }) {
  const { t } = useText();
  const boardPage = usePageLink(board, "/board");
  const navigation = useNavigation();
  const { place, go, restart } = navigation;
  const [view, setView] = useState<View>();

  useLayoutEffect(() => {
    // Going back through the history can change the fragment too, and that must not end a visit.
    if (!view || link.codes.length > 0) setView(arrive(board.election, link.codes));
    if (link.test !== undefined) go({ is: "checkTest" });
  }, [link]);

  function lock(farewell: Farewell) {
    setView({ is: "left", farewell });
    restart();
  }
  function leave(farewell: Farewell) {
    lockOtherTabs();
    acrossLetters.write([]);
    if (farewell === "erased") chosenLanguage.write([]);
    lock(farewell);
  }
  useListeners(
    (signal) => {
      if (view?.is === "visit") acrossLetters.write([]);
      if (codesIn(view).length > 0) onLock(() => lock("locked"), signal);
      // The browser may keep a page that was left, and show it to whoever presses Back.
      function hide() {
        acrossReload.write(codesIn(view));
        setView(undefined);
      }
      const show = (event: PageTransitionEvent) => event.persisted && setView(arrive(board.election, takeLink().codes));
      addEventListener("pagehide", hide, { signal });
      addEventListener("pageshow", show, { signal });
    },
    [view],
  );

  if (place.is === "checkReceipt" || place.is === "checkTest") {
    return (
      <div class="stack narrow">
        <Heading key={place.is}>{t(CHECKS[place.is])}</Heading>
        <div class="card">
          {place.is === "checkTest" ? (
            <ChallengeCheck key={link.test} board={board} given={link.test} />
          ) : (
            <ReceiptCheck board={board} />
          )}
        </div>
        <div class="actions">
          <Action label="back" onClick={restart} />
        </div>
      </div>
    );
  }
  switch (view?.is) {
    case undefined:
      return null;
    case "visit":
      return (
        <Visit
          key={codesIn(view).join()}
          board={board}
          codes={view.codes}
          poll={poll}
          navigation={navigation}
          onLeave={leave}
        />
      );
    case "welcome":
      return (
        <Welcome
          key={view.typed.join()}
          board={board}
          poll={poll}
          given={view.typed}
          onCodes={(codes) => setView({ is: "visit", codes })}
        >
          <div class="links">
            {(["checkReceipt", "checkTest"] as const).map((is) => (
              <button key={is} class="link" onClick={() => go({ is })}>
                {t(CHECKS[is])}
              </button>
            ))}
            <a class="link" href={boardPage}>
              {t("publicBoard")}
            </a>
          </div>
        </Welcome>
      );
    case "left":
      return (
        <Message icon="lock" {...FAREWELLS[view.farewell]}>
          <div class="actions">
            <Action label="startAgain" primary onClick={() => setView({ is: "welcome", typed: [] })} />
          </div>
        </Message>
      );
  }
}
