import { useRef } from "preact/hooks";
import type { Board } from "../client/board.ts";
import type { Poll } from "../client/poll.ts";
import { Busy, Heading, Notice } from "../ui/parts.tsx";
import { ReceiptCheck } from "../ui/receipt.tsx";
import { usePageLink } from "../ui/site.tsx";
import { useText } from "../ui/text.tsx";
import { useWatch } from "../ui/watch.ts";
import { ChangesPanel } from "./changes.tsx";
import { Checklist } from "./checklist.tsx";
import { SlotCheck } from "./lookup.tsx";
import { Panel } from "./panel.tsx";
import { Mixers, Replicas, Services } from "./parties.tsx";
import { PhasePanel } from "./phase.tsx";
import { ResultPanels } from "./result.tsx";
import { PHASES, readStatus } from "./status.ts";
import { TurnoutPanel } from "./turnout.tsx";
import { Verify } from "./verify.tsx";

const STATUS_PAUSE_MS = 3000;

export function Overview({ board, poll }: { board: Board; poll?: Poll }) {
  const { t } = useText();
  const { election } = board;
  const votingPage = usePageLink(board, "/");
  const { value: status, error } = useWatch(
    (signal) => readStatus(board, signal),
    () => STATUS_PAUSE_MS,
  );
  const failed = !!error;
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
        {status?.phase === "voting" && (
          <a class="button" href={votingPage}>
            {t("goVote")}
          </a>
        )}
      </div>
      {failed && <Notice tone="bad">{t("boardStale")}</Notice>}
      {forged.current && (
        <Notice tone="bad" title={t("forgedReportTitle")}>
          {t("forgedReportText")}
        </Notice>
      )}
      {status ? <PhasePanel election={election} status={status} /> : <Busy label="loading" />}
      {settingUp && <Checklist board={board} unfolded />}
      {status && (
        <>
          {final && poll && <ResultPanels board={board} />}
          {poll && <ChangesPanel manifest={election.manifest} poll={poll} />}
          <TurnoutPanel status={status} />
          <div class="columns">
            <Replicas board={board} />
            <Mixers election={election} status={status} />
          </div>
          {!final && status.phase !== "mixing" && <Services election={election} status={status} />}
          {!settingUp && <Checklist board={board} />}
        </>
      )}
      <div class="columns">
        <Panel title={t("receiptTitle")}>
          <ReceiptCheck board={board} poll={poll} />
          <a class="link" href={`${votingPage}&t=`}>
            {t("openTitle")}
          </a>
        </Panel>
        <SlotCheck board={board} />
      </div>
      <Verify board={board} final={final} />
    </div>
  );
}
