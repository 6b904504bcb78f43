/** A member's visit. It chooses the screen from how their vote stands, the poll's phase and their place. */
import { useLayoutEffect, useMemo, useRef, useState } from "preact/hooks";
import type { Board } from "../client/board.ts";
import { checkCodeNeeds } from "../client/keptcheck.ts";
import type { Member } from "../client/link.ts";
import { cameInLinks, castOutcome, receiptNote } from "../client/memory.ts";
import { Voter } from "../client/voter.ts";
import type { Code } from "../protocol/code.ts";
import { Action, Busy, Dialog, Icon, Notice } from "../ui/parts.tsx";
import type { LivePoll } from "../ui/poll.ts";
import { useText } from "../ui/text.tsx";
import { ballotOf } from "./ballot.tsx";
import { Casting } from "./casting.tsx";
import { CheckCodeOffer, NoCheckCode } from "./checkcode.tsx";
import { forgetCopy } from "./clipboard.tsx";
import { ContestScreen } from "./contest.tsx";
import { Deadline } from "./deadline.tsx";
import type { Device } from "./device.tsx";
import { LateNews, News } from "./news.tsx";
import { useNavigation, useScroll, useSpareAddress } from "./place.ts";
import { isOver } from "./pressing.ts";
import { usePreload } from "./preload.ts";
import { RecoveryCode, useRecoveryFile } from "./recovery.tsx";
import { Review } from "./review.tsx";
import { SavedScreen } from "./saved.tsx";
import { Message, Replaced } from "./screen.tsx";
import { isLate, useVote, type Standing } from "./standing.ts";
import { Start } from "./start.tsx";
import { Closed, Stopped } from "./stopped.tsx";
import { eraseNoteOfUse, useNoteOfUse } from "./used.ts";

/** What is true of the ballot as the member leaves. */
export type Farewell = "uncast" | "claimed" | "unconfirmed" | "stopped" | "voted" | "locked" | "erased";

/**
 * How the vote stands. It is `copying` while the member has asked to see a check code that their letter would not bring
 * back, and `unbegun` while the screen shows only what their links would show to anyone. So does a receipt that came
 * while they were away, which is `waiting` for them.
 */
export type Stage = Standing["is"] | "copying" | "waiting" | "unbegun";

interface VisitProps {
  board: Board;
  codes: readonly Code[];
  live: LivePoll;
  device: Device;
  /** Whether every code came in a link, which the browser's history keeps. */
  linked: boolean;
  /** Whether someone other than the member may now be looking. */
  unattended: boolean;
  /** Whether the visit is only finishing its cast, and shows nothing of its member. */
  locked: boolean;
  /** Opens the check of this member's vote. */
  onCheck: (member: Member) => void;
  onStage: (stage: Stage) => void;
  onLeave: (farewell: Farewell) => void;
}

export function Visit({
  board,
  codes,
  live,
  device,
  linked,
  unattended,
  locked,
  onCheck,
  onStage,
  onLeave,
}: VisitProps) {
  const { t } = useText();
  const { poll } = live;
  const life = useMemo(() => new AbortController(), []);
  useLayoutEffect(() => () => life.abort(), []);
  const voter = useMemo(() => new Voter(board, codes, life.signal), []);
  useLayoutEffect(() => {
    if (linked) cameInLinks(voter.tag).write(["linked"]);
  }, [linked]);
  const inHistory = linked || cameInLinks(voter.tag).read().length > 0;
  const exposed = inHistory && !device.own;
  useLayoutEffect(() => voter.setExposed(exposed), [exposed]);
  const { place, go, restart } = useNavigation(voter.tag);
  const vote = useVote(voter, live, useRecoveryFile(voter, device.own));
  usePreload(voter, poll?.phase);
  const { standing } = vote;
  const saved = standing.is === "saved";
  useLayoutEffect(() => {
    if (saved) restart();
  }, [saved]);
  const leftCasting = useRef(false);
  useLayoutEffect(() => {
    if (unattended) voter.noteUnattended();
    leftCasting.current = unattended && standing.is === "casting";
  }, [unattended]);
  const waiting = saved && exposed && leftCasting.current;
  const [codeShown, setCodeShown] = useState(false);
  const started = useRef(false);
  started.current ||= place.is !== "start" || voter.hasChosen || voter.claimed;
  const unbegun = inHistory && !started.current && (standing.is === "arriving" || standing.is === "marking");
  const stage = waiting ? "waiting" : codeShown && exposed ? "copying" : unbegun ? "unbegun" : standing.is;
  useLayoutEffect(() => onStage(stage), [stage]);
  const begun = voter.claimed || standing.is === "casting";
  useNoteOfUse(board.election, codes, saved ? "voted" : begun ? "claimed" : undefined);

  // A club that has a result keeps it, and declares the loss.
  const endedByLoss = voter.holdsLostReceipt && poll?.phase !== "closed";
  const over = isOver(voter, poll) || !!vote.grace.over || live.replaced || endedByLoss;
  const marking = standing.is === "marking" && !!poll && !over;
  const marksGone = marking && voter.marksGone;
  useLayoutEffect(() => {
    if (marksGone) restart();
  }, [marksGone]);
  useScroll(voter.tag, place, marking);
  useLayoutEffect(() => {
    if (marking && place.is !== "start") voter.show(ballotOf(voter, poll).marks);
  });

  // A member who holds a credential can go on elsewhere only with its recovery code, which is gone once the page is locked.
  const [leaving, setLeaving] = useState(false);
  const holding = voter.claimed && !saved && !over;
  useSpareAddress(holding && marking, place);
  function leave() {
    voter.setExposed(inHistory);
    const uncast = (standing.is === "marking" && !(over && poll?.phase === "closing")) || standing.is === "casting";
    // This tab may not have heard of another's Cast yet.
    const unconfirmed = voter.unconfirmed || castOutcome(voter.tag).read()[0] === "unconfirmed";
    const voted = saved && !standing.doubt;
    if (endedByLoss) onLeave("locked");
    else onLeave(unconfirmed ? "unconfirmed" : holding ? "claimed" : uncast ? "uncast" : voted ? "voted" : "locked");
  }

  const check = () => onCheck({ slot: voter.slot, class: voter.class.index });

  function screen() {
    if (endedByLoss) return <Message tone="bad" title="lostTitle" text="lostText" />;
    if (standing.is === "saved") {
      const forget = () => {
        forgetCopy(); // A browser allows this only in the tap itself.
        voter.forget().then(() => {
          receiptNote(voter.tag).write([]);
          cameInLinks(voter.tag).write([]);
          eraseNoteOfUse(board.election, codes);
          onLeave("erased");
        }, leave);
      };
      const code = voter.checkCode(standing.saved.ballot);
      const { pin } = voter;
      return (
        <SavedScreen board={board} tag={voter.tag} saved={standing.saved} doubt={standing.doubt} onForget={forget}>
          {(code ?? checkCodeNeeds() === "pin") ? (
            <CheckCodeOffer board={board} code={code} onShown={waiting ? undefined : setCodeShown} />
          ) : (
            <NoCheckCode onCheck={check} />
          )}
          {code && pin && codeShown && <Notice tone="info">{t("pinNote", { pin })}</Notice>}
        </SavedScreen>
      );
    }
    if (live.replaced) return <Replaced />;
    if (standing.is === "casting") {
      return <Casting vote={vote} {...standing} closed={poll?.phase === "closed"} locked={locked} onLeave={leave} />;
    }
    if (isLate(standing)) return <Closed vote={vote} poll={poll} late />;
    if (standing.is === "stopped") {
      return <Stopped vote={vote} poll={poll} error={standing.error} onCheck={check} />;
    }
    if (standing.is === "arriving" || !poll || (poll.phase === "closing" && isOver(voter, poll) && !standing.sure)) {
      return (
        <div class="stack narrow">
          <h1 class="unseen">{t("welcomeTitle")}</h1>
          <Busy label="checking" />
        </div>
      );
    }
    if (over) return <Closed vote={vote} poll={poll} />;
    const shared = { vote, poll, go };
    if (poll.phase === "early") return <Start {...shared} device={device} />;
    if (place.is === "review") return <Review {...shared} own={device.own} />;
    if (place.is === "contest" && place.index < voter.class.contests.length) {
      return (
        <ContestScreen key={place.index} {...shared} position={place.index} changing={!!place.changing}>
          <Deadline {...shared} folded />
        </ContestScreen>
      );
    }
    return <Start {...shared} device={device} />;
  }

  return (
    <div class="visit">
      <div class="leave">
        {(standing.is !== "casting" || live.replaced) && (
          <button class="link" onClick={holding ? () => setLeaving(true) : leave}>
            <Icon name="lock" /> {t("leave")}
          </button>
        )}
      </div>
      {voter.lost && !endedByLoss && !saved && standing.is !== "casting" && (
        <Notice tone="bad" title={t("lostTitle")} />
      )}
      {marking && <News vote={vote} poll={poll} />}
      {standing.is === "saved" && poll && <LateNews voter={voter} poll={poll} told={standing.saved.told} />}
      {screen()}
      {leaving && holding && (
        <Dialog
          title="leaveAskTitle"
          onClose={() => setLeaving(false)}
          actions={
            <>
              <Action label="back" onClick={() => setLeaving(false)} />
              <Action label="leaveAnyway" primary onClick={leave} />
            </>
          }
        >
          <RecoveryCode voter={voter} />
        </Dialog>
      )}
    </div>
  );
}
