/** The two ends of a challenge: the device that opens its encryption, and the one that checks it. */
import { useState } from "preact/hooks";
import type { Board } from "../client/board.ts";
import { openChallenge } from "../client/encryption.ts";
import { spell } from "../protocol/code.ts";
import { Busy, Code, download, Fact, FileForm, Heading, Notice, useTask } from "../ui/parts.tsx";
import { useText } from "../ui/text.tsx";
import { Marked } from "./marks.tsx";
import { Action, Steps } from "./screen.tsx";

const MAX_CHALLENGE_SIZE = 32 * 1024;
const FILE_NAME = "challenge.json";

export function Challenged({ board, file, onBack }: { board: Board; file: string; onBack: () => void }) {
  const { t } = useText();
  const [replica] = board.urls("board").values();
  return (
    <div class="stack narrow">
      <Steps current="stepReview" />
      <Heading>{t("challengedTitle")}</Heading>
      <Notice tone="info" title={t("notCast")} />
      <div class="card">
        <p>{t("challengedText")}</p>
        <h2>{t("challengeFile")}</h2>
        <pre dir="ltr">{file}</pre>
        <div class="actions">
          <Action label="download" onClick={() => download(FILE_NAME, file)} />
        </div>
        <p>{t("challengedCommand")}</p>
        <pre dir="ltr">{`hustings challenge ${FILE_NAME} --board ${replica} --election ${spell(board.election.id)}`}</pre>
      </div>
      <Action label="backToReview" primary onClick={onBack} />
    </div>
  );
}

function Opened({ board, file }: { board: Board; file: string }) {
  const { t } = useText();
  const [opened, setOpened] = useState<ReturnType<typeof openChallenge> | "bad">();
  useTask(
    async (signal) => setOpened(openChallenge(board.election, await board.keys(signal), file)),
    () => setOpened("bad"),
    [file],
  );
  if (!opened) return <Busy label="loading" />;
  if (opened === "bad") return <Notice tone="bad">{t("openBad")}</Notice>;
  const { fingerprint, marks } = opened;
  if (!marks) return <Notice tone="bad">{t("openDishonest")}</Notice>;
  return (
    <div class="stack">
      <Notice tone="info">{t("openGood")}</Notice>
      <dl class="facts">
        <Fact label="ballotFingerprint" wide>
          <Code>{fingerprint}</Code>
        </Fact>
      </dl>
      {board.election.manifest.contests.map((contest, i) => (
        <Marked key={contest.id} contest={contest} marked={marks[i] ?? []} />
      ))}
    </div>
  );
}

export function ChallengeCheck({ board }: { board: Board }) {
  const [file, setFile] = useState<string>();
  return (
    <>
      <p class="muted">{useText().t("openHelp")}</p>
      <FileForm limit={MAX_CHALLENGE_SIZE} onText={setFile} />
      <div role="status">{file !== undefined && <Opened board={board} file={file} />}</div>
    </>
  );
}
