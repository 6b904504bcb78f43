import { useRef, useState } from "preact/hooks";
import type { Board } from "../client/board.ts";
import { isReplaced, type Poll } from "../client/poll.ts";
import { onLock } from "../client/tabs.ts";
import { isClub } from "../protocol/hosts.ts";
import { Busy, Heading, Notice } from "../ui/parts.tsx";
import type { LivePoll } from "../ui/poll.ts";
import { ReceiptCheck } from "../ui/receipt.tsx";
import { usePageLink } from "../ui/site.tsx";
import { useText } from "../ui/text.tsx";
import { useListeners, useWatch } from "../ui/watch.ts";
import { readAgreement } from "./agreement.ts";
import { ChangesPanel } from "./changes.tsx";
import { Checklist } from "./checklist.tsx";
import { SlotCheck } from "./lookup.tsx";
import { Panel } from "./panel.tsx";
import { Mixers, Replicas, Services } from "./parties.tsx";
import { PhasePanel } from "./phase.tsx";
import { ResultPanels } from "./result.tsx";
import { Risks } from "./risks.tsx";
import { isStopped, PHASES, readStatus } from "./status.ts";
import { TurnoutPanel } from "./turnout.tsx";
import { useChecking, Verify } from "./verify.tsx";

const STATUS_PAUSE_MS = 3000;
const AGREEMENT_PAUSE_MS = 10_000;

/** A member's code and receipt go when any tab locks, and when this one is left. */
function MemberChecks({ board, poll }: { board: Board; poll?: Poll }) {
  const { t } = useText();
  const votingPage = usePageLink(board, "/");
  const [turn, setTurn] = useState(0);
  useListeners(
    (signal) => {
      onLock(() => setTurn(turn + 1), signal);
      addEventListener("pagehide", () => setTurn(turn + 1), { signal });
    },
    [turn],
  );
  return (
    <div class="columns" key={turn}>
      <Panel title={t("receiptTitle")}>
        <ReceiptCheck board={board} poll={poll} />
        <a class="link" href={`${votingPage}&s=`}>
          {t("checkTitle")}
        </a>
      </Panel>
      <SlotCheck board={board} />
    </div>
  );
}

export function Overview({ board, live }: { board: Board; live: LivePoll }) {
  const { t } = useText();
  const { election } = board;
  const { poll } = live;
  const votingPage = usePageLink(board, "/");
  const { value: status, error } = useWatch(
    (signal) => readStatus(board, signal),
    () => STATUS_PAUSE_MS,
  );
  const { value: agreement } = useWatch(
    (signal) => readAgreement(board, signal),
    () => AGREEMENT_PAUSE_MS,
  );
  const checking = useChecking(board);
  const failed = !!error;
  // A meeting's own log has no ballots, so only what concerns its servers is shown.
  const meeting = !!election.manifest.meeting;
  const replaced = isReplaced(error);
  const final = status?.phase === "final";
  // Replicas that wait for one another to start have no status yet, but do have a checklist.
  const settingUp = status ? PHASES.indexOf(status.phase) < PHASES.indexOf("voting") : failed;
  // The replicas answer in turn, and one that colluded would not mention the evidence, so the warning stays. It hides no
  // signed result, because one replica could also invent it.
  const forged = useRef(false);
  forged.current ||= !!status?.excess;

  return (
    <div class="stack">
      <div class="spread">
        <Heading>{t("publicBoard")}</Heading>
        {status?.phase === "voting" && !isStopped(status, poll) && !failed && (
          <a class="button" href={votingPage}>
            {t("goVote")}
          </a>
        )}
      </div>
      {replaced ? (
        <Notice tone="bad" title={t("replacedTitle")}>
          {t("replacedText")}
        </Notice>
      ) : (
        failed && <Notice tone="bad">{t("boardStale")}</Notice>
      )}
      {forged.current && (
        <Notice tone="bad" title={t("forgedReportTitle")}>
          {t("forgedReportText")}
        </Notice>
      )}
      {meeting && <Notice tone="info">{t("meetingResults")}</Notice>}
      <Risks board={board} final={final} />
      {status ? (
        <PhasePanel election={election} status={status} poll={poll} stale={failed} />
      ) : (
        <Busy label="loading" />
      )}
      {settingUp && <Checklist board={board} />}
      {status && !meeting && (
        <>
          {final && poll && <ResultPanels board={board} checking={checking} />}
          {poll && <ChangesPanel manifest={election.manifest} poll={poll} />}
          <TurnoutPanel election={election} status={status} />
          {isClub(election.manifest) && (
            <Notice tone="info" title={t("clubTitle")}>
              {t("clubText")}
            </Notice>
          )}
        </>
      )}
      {!meeting && <MemberChecks board={board} poll={poll} />}
      {status && (
        <>
          <div class="columns">
            {!replaced && <Replicas election={election} agreement={agreement} />}
            <Mixers election={election} status={status} />
          </div>
          {!final && status.phase !== "mixing" && <Services election={election} status={status} stale={failed} />}
          {!settingUp && <Checklist board={board} />}
        </>
      )}
      {!replaced && !meeting && <Verify board={board} final={final} agreement={agreement} checking={checking} />}
    </div>
  );
}
