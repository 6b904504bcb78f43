/** A member's visit. It chooses the screen from how their vote stands, the poll's phase and their place. */
import { useLayoutEffect, useMemo } from "preact/hooks";
import type { Board } from "../client/board.ts";
import type { Poll } from "../client/poll.ts";
import { Voter } from "../client/voter.ts";
import type { Code } from "../protocol/code.ts";
import { Busy, Icon } from "../ui/parts.tsx";
import { useText } from "../ui/text.tsx";
import { Casting } from "./casting.tsx";
import { ContestScreen } from "./contest.tsx";
import type { Navigation } from "./place.ts";
import { usePreload } from "./preload.ts";
import { Review } from "./review.tsx";
import { SavedScreen } from "./saved.tsx";
import { isLate, useVote } from "./standing.ts";
import { Start } from "./start.tsx";
import { Closed, Stopped } from "./stopped.tsx";

/** What is true of the ballot as the member leaves. */
export type Farewell = "uncast" | "unconfirmed" | "locked" | "erased";

interface VisitProps {
  board: Board;
  codes: readonly Code[];
  poll?: Poll;
  navigation: Navigation;
  onLeave: (farewell: Farewell) => void;
}

export function Visit({ board, codes, poll, navigation, onLeave }: VisitProps) {
  const { t } = useText();
  const { place, go } = navigation;
  const life = useMemo(() => new AbortController(), []);
  useLayoutEffect(() => () => life.abort(), []);
  const voter = useMemo(() => new Voter(board, codes, life.signal), []);
  const vote = useVote(voter, poll?.phase, place.is === "review");
  usePreload(voter, poll?.phase, place.is === "review");
  const { standing } = vote;
  const saved = standing.is === "saved";
  useLayoutEffect(() => {
    if (saved) navigation.restart();
  }, [saved]);

  const leave = () => onLeave(voter.confirmed() ? "unconfirmed" : standing.is === "marking" ? "uncast" : "locked");

  function screen() {
    if (standing.is === "saved") {
      const forget = () => void voter.forget().then(() => onLeave("erased"), leave);
      return <SavedScreen board={board} saved={standing.saved} onForget={forget} />;
    }
    if (standing.is === "casting") {
      return <Casting vote={vote} waitMs={standing.waitMs} closed={poll?.phase === "closed"} onLeave={leave} />;
    }
    if (isLate(standing)) return <Closed vote={vote} text="lateText" />;
    if (standing.is === "stopped") return <Stopped vote={vote} poll={poll} error={standing.error} />;
    if (standing.is === "arriving" || !poll) {
      return (
        <div class="stack narrow">
          <h1 class="unseen">{t("welcomeTitle")}</h1>
          <Busy label="checking" />
        </div>
      );
    }
    if (poll.phase === "closed" || (poll.phase === "closing" && !voter.claimed)) {
      return <Closed vote={vote} text="closedText" />;
    }
    const shared = { vote, poll, go };
    if (poll.phase === "early") return <Start {...shared} />;
    if (place.is === "review" || place.is === "test") return <Review {...shared} testing={place.is === "test"} />;
    if (place.is === "contest" && place.index < voter.class.contests.length) {
      return <ContestScreen key={place.index} {...shared} position={place.index} changing={!!place.changing} />;
    }
    return <Start {...shared} />;
  }

  return (
    <div class="visit">
      <div class="leave">
        {standing.is !== "casting" && (
          <button class="link" onClick={leave}>
            <Icon name="lock" /> {t("leave")}
          </button>
        )}
      </div>
      {screen()}
    </div>
  );
}
