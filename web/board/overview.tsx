import type { Board } from "../client/board.ts";
import { Busy, Heading, Notice } from "../ui/parts.tsx";
import { ReceiptCheck } from "../ui/receipt.tsx";
import { usePageLink } from "../ui/site.tsx";
import { useText } from "../ui/text.tsx";
import { useWatch } from "../ui/watch.ts";
import { SlotCheck } from "./lookup.tsx";
import { Panel } from "./panel.tsx";
import { Mixers, Replicas, Services } from "./parties.tsx";
import { PhasePanel } from "./phase.tsx";
import { ResultPanels } from "./result.tsx";
import { readStatus } from "./status.ts";
import { TurnoutPanel } from "./turnout.tsx";
import { Verify } from "./verify.tsx";

const STATUS_PAUSE_MS = 3000;

export function Overview({ board }: { board: Board }) {
  const { t } = useText();
  const { election } = board;
  const votingPage = usePageLink(board, "/");
  const { value: status, failed } = useWatch(
    (signal) => readStatus(board, signal),
    () => STATUS_PAUSE_MS,
  );
  const final = status?.phase === "final";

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
      {!status ? (
        <Busy label="loading" />
      ) : (
        <>
          <PhasePanel election={election} status={status} />
          {final && <ResultPanels board={board} />}
          <TurnoutPanel status={status} />
          <div class="columns">
            <Replicas board={board} />
            <Mixers election={election} status={status} />
          </div>
          {!final && status.phase !== "mixing" && <Services election={election} status={status} />}
        </>
      )}
      <div class="columns">
        <Panel title={t("receiptTitle")}>
          <ReceiptCheck board={board} />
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
