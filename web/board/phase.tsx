/** Says what phase the election is in, and what that means for a member. */
import { useRef } from "preact/hooks";
import type { Poll } from "../client/poll.ts";
import { isClub } from "../protocol/hosts.ts";
import { partyName, type Election, type Role } from "../protocol/manifest.ts";
import { Fact, Notice, Progress } from "../ui/parts.tsx";
import { secondsUntil } from "../ui/poll.ts";
import { useText } from "../ui/text.tsx";
import { isBoardOut, isStopped, PHASES, ranOver, type Status } from "./status.ts";

const STEPS = ["phaseSetup", "phaseVoting", "phaseClosing", "phaseMixing", "phaseFinal"] as const;

/** The first two are what the board itself needs. */
const OUTAGES = { board: "replicas", mixers: "mixers", issuers: "issuers", intakes: "intakes" } as const;

/** Returns the name on the card of a party such as `mixer:3`. */
function cardName({ cards }: Election, party: string): string {
  const named = Object.entries(cards).flatMap(([role, all]) =>
    all.filter((_, i) => partyName(role as Role, i) === party),
  );
  return named[0]?.name ?? party;
}

/** A backlog is only members who were in time, and are still casting. */
const isHeldByFault = ({ held_for }: Status) => held_for === "outage" || held_for === "grace";

/** Says whether members can vote at this moment, and why a poll is still open after its closing time. */
function Service({ election, status, stopped }: { election: Election; status: Status; stopped: boolean }) {
  const { phase, can_vote, outage = [], held_for, ended } = status;
  const { t, list } = useText();
  const overdue = !held_for && status.deadline > 0 && secondsUntil(status.deadline) < 0;
  const known = Object.entries(OUTAGES).slice(0, isBoardOut(status) ? 2 : undefined);
  const missing = known.filter(([role]) => outage.includes(role));
  // In a club, missing servers may mean that it is paused after a loss of ballots.
  const mayReassure = missing.length > 0 && !isClub(election.manifest);
  return (
    <>
      {can_vote && phase === "voting" && !stopped && (
        <Notice tone="good" title={t("canVote")}>
          {overdue && t("overdueText")}
        </Notice>
      )}
      {outage.length > 0 && (
        <Notice tone="bad" title={t(status.still_casting || missing.length === 0 ? "someCannotVote" : "cannotVote")}>
          {mayReassure && t("cannotVoteText", { names: list(missing.map(([, name]) => t(name))) })}
        </Notice>
      )}
      {isHeldByFault(status) && !ended && (
        <Notice tone="warn">{t(held_for === "outage" ? "heldOpenText" : "heldGraceText")}</Notice>
      )}
    </>
  );
}

/** A `stale` status is the last that came, and says nothing of this moment. */
export function PhasePanel({
  election,
  status,
  poll,
  stale,
}: {
  election: Election;
  status: Status;
  poll?: Poll;
  stale: boolean;
}) {
  const { t, time, duration, list } = useText();
  const { opens, closes, grace_seconds, held_until, return_address } = election.manifest;
  const { deadline } = status;
  const step = STEPS[PHASES.indexOf(status.phase) - PHASES.indexOf("approved")] ?? "phaseSetup";
  const awaited = new Set(status.waiting_for?.map(({ party }) => cardName(election, party)));
  const stopped = isStopped(status, poll);
  const over = step === "phaseMixing" || step === "phaseFinal";
  // The replicas answer in turn, and not each of them saw everything.
  const seen = useRef({ lastCall: 0, closed: 0, held: false }).current;
  seen.lastCall = status.last_call_at ?? seen.lastCall;
  seen.closed = status.closed_at ?? seen.closed;
  seen.held ||= isHeldByFault(status);
  const held = seen.held || ranOver(deadline, seen.lastCall);
  const extended = poll?.extensions.some(({ cause }) => cause === "officer");
  return (
    <div class="card">
      <Progress label="phaseLabel" steps={STEPS} current={step} />
      <dl class="facts">
        <Fact label="phaseLabel">
          <span role="status">{t(step)}</span>
        </Fact>
        <Fact label="opens">{time(opens)}</Fact>
        {deadline > 0 && <Fact label={over ? "dueToClose" : "closes"}>{time(deadline)}</Fact>}
        {over && seen.lastCall > 0 && <Fact label="phaseClosing">{time(seen.lastCall)}</Fact>}
        {over && seen.closed > 0 && <Fact label="closedAt">{time(seen.closed)}</Fact>}
      </dl>
      <div role="status" class="stack tight">
        {!stale && <Service election={election} status={status} stopped={stopped} />}
      </div>
      {step === "phaseClosing" && <p>{t("lastCallText", { time: duration(grace_seconds) })}</p>}
      {step === "phaseMixing" && <p>{t("mixingText")}</p>}
      {status.sealed && held_until && held_until > deadline && (
        <p>{t(isClub(election.manifest) ? "resultHeldClub" : "resultHeld", { time: time(held_until) })}</p>
      )}
      {status.sealed && return_address && <p>{t("papersAwaited")}</p>}
      {status.papers_by && <p>{t("papersBy", { time: time(status.papers_by) })}</p>}
      {extended && <p>{t("extendedText", { time: time(closes) })}</p>}
      {stopped && <p>{t("stoppedText", { time: time(closes) })}</p>}
      {(over || step === "phaseClosing") && !status.held_for && held && <p>{t("heldPastText")}</p>}
      {status.ended && <p>{t("endedText")}</p>}
      {!stale && awaited.size > 0 && <p class="muted">{t("waitingFor", { names: list([...awaited]) })}</p>}
    </div>
  );
}
