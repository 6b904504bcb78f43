/** The screen between pressing Cast and the receipt. */
import { useMemo, useRef, useState } from "preact/hooks";
import { longestGap } from "../client/casting.ts";
import type { Voter } from "../client/voter.ts";
import { Action, Bar, Disclosure, Heading, Notice } from "../ui/parts.tsx";
import { useText } from "../ui/text.tsx";
import { useElapsed, useTicks } from "../ui/watch.ts";
import { AskTheBoard } from "./credential.tsx";
import { RecoveryCode } from "./recovery.tsx";
import { Message, Steps } from "./screen.tsx";
import type { Vote } from "./standing.ts";

/** A claim or a cast that takes this long has stalled. */
const STALL_MS = 5000;

/** The pause, and the time that the requests around it usually take, rounded up to five seconds. */
const usualSeconds = ({ election }: Voter) =>
  5 * Math.ceil((longestGap(election.manifest.grace_seconds) + STALL_MS) / 5000);

const TASKS = ["castingClaim", "castingWait", "castingSend"] as const;

interface CastingProps {
  vote: Vote;
  /** Whether the member is waiting for their turn. */
  queued?: boolean;
  claiming?: boolean;
  /** It is absent until the credential has come. */
  waitMs?: number;
  /** After the close, the issuers and intake nodes may have gone for good, and only the board can say what was saved. */
  closed: boolean;
  locked: boolean;
  onLeave: () => void;
}

/** The page goes on sending behind this, in case an intake node still has the receipt. */
function NoReceipt({ vote, onLeave }: Pick<CastingProps, "vote" | "onLeave">) {
  const [none, setNone] = useState(false);
  return (
    <Message tone="warn" icon="clock" title="closedTitle" text={none ? "lateText" : "castingClosed"}>
      <div class="card">
        <AskTheBoard vote={vote} onNone={() => setNone(true)} />
      </div>
      <div class="actions">
        <Action label="leave" onClick={onLeave} />
      </div>
    </Message>
  );
}

export function Casting({ vote, queued, claiming, waitMs, closed, locked, onLeave }: CastingProps) {
  const { t } = useText();
  useTicks(100);
  const began = useMemo(() => performance.now(), [waitMs]);
  const waited = waitMs === undefined ? 0 : Math.min(1, (performance.now() - began + 1) / (waitMs + 1));
  const task = waitMs === undefined ? 0 : waited < 1 ? 1 : 2;
  const stalled = useRef(false);
  const slow = useElapsed(queued ? undefined : STALL_MS, [task, queued]);
  stalled.current = !queued && (stalled.current || (slow && task !== 1));
  const asking = queued ? "queueBusy" : "castingAsk";
  if (closed && stalled.current) return <NoReceipt vote={vote} onLeave={onLeave} />;
  return (
    <div class="stack narrow">
      <Steps current="stepReceipt" />
      <div class="stack tight">
        <Heading>{t("castingTitle")}</Heading>
        <p class="lead">{queued ? t("queueLead") : t("castingText", { n: usualSeconds(vote.voter) })}</p>
      </div>
      {locked && <Notice tone="warn">{t("castingAnothers")}</Notice>}
      {vote.voter.overtaken && <Notice tone="warn">{t("castingOther")}</Notice>}
      <div class="card">
        <Bar share={[0.05, 0.1 + 0.8 * waited, 0.95][task] ?? 0} />
        <p class="busy">{t(task === 0 && !claiming ? asking : TASKS[task])}</p>
        <div role="status">
          {queued && <Notice tone="info">{t("queueText")}</Notice>}
          {stalled.current && (
            <Notice tone="warn" title={t("castingSlow")}>
              <p>{t(navigator.onLine ? "castingStalled" : "castingOffline")}</p>
            </Notice>
          )}
        </div>
      </div>
      {!closed && !locked && (
        <div class="card extras">
          <Disclosure title="recoveryTitle" open={stalled.current}>
            <RecoveryCode voter={vote.voter} />
          </Disclosure>
        </div>
      )}
      {(stalled.current || queued) && (
        <div class="actions">
          <Action label="leave" onClick={onLeave} />
        </div>
      )}
    </div>
  );
}
