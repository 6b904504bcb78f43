/** The first screen of a visit: what the member can vote on, and when. Before the poll opens they can read the ballot. */
import type { Voter } from "../client/voter.ts";
import { Action, Disclosure, Heading, Notice } from "../ui/parts.tsx";
import { OptionName, Own, useText } from "../ui/text.tsx";
import { ContestText, Correction, Wording } from "../ui/wording.tsx";
import { ballotOf, ClassNotices, offered, type BallotProps, type Question } from "./ballot.tsx";
import { Claimed, EarlyClaim } from "./credential.tsx";
import { Deadline } from "./deadline.tsx";
import { OwnDeviceBox, StartButtons, type Device } from "./device.tsx";
import { Statement } from "./option.tsx";
import { ElectionFacts, Steps } from "./screen.tsx";

function Preview({ voter, questions }: { voter: Voter; questions: readonly Question[] }) {
  return (
    <Disclosure title="earlyRead">
      {questions.map((question) => (
        <section key={question.index} class="stack tight">
          <h3>
            <Wording contest={question.contest} />
          </h3>
          <ContestText contest={question.contest} />
          {offered(voter, question).map((option) => (
            <div key={option}>
              <strong>
                <OptionName contest={question.contest} option={option} />
              </strong>
              <Statement contest={question.contest} option={option} />
            </div>
          ))}
        </section>
      ))}
    </Disclosure>
  );
}

export function Start({ vote, poll, go, device }: BallotProps & { device: Device }) {
  const { t } = useText();
  const { voter } = vote;
  const early = poll.phase === "early";
  const { introduction } = voter.election.manifest;
  const { questions, marks } = ballotOf(voter, poll);
  const lastMarked = questions.findLastIndex(({ marked }) => marked.length > 0);
  const resumed = lastMarked >= 0;
  const lostMark = voter.marks().flat().length > marks.flat().length;
  const lead = voter.claimed ? "startClaimed" : "startText";
  const asking = !early && !resumed && !device.own;
  const begin = () => go({ is: "contest", index: Math.max(0, lastMarked) });
  return (
    <div class="stack narrow">
      <Steps current="stepMark" />
      <div class="stack tight">
        <Heading key={early}>{t(early ? "earlyTitle" : "startTitle")}</Heading>
        <Correction />
        {introduction && (
          <p class="prose">
            <Own text={introduction} />
          </p>
        )}
        <p class="lead">{t(early ? "earlyText" : lead)}</p>
      </div>
      <Deadline vote={vote} poll={poll} />
      {(resumed || lostMark) && <Notice tone="info">{t(lostMark ? "resumedChanged" : "resumed")}</Notice>}
      {voter.marksGone && <Notice tone="info">{t("marksGone")}</Notice>}
      <ClassNotices voter={voter} />
      <section class="card">
        <div>
          <h2>{t("onYourBallot")}</h2>
          {voter.class.title && (
            <p class="muted">
              {t("yourClass")} <Own text={voter.class.title} />
            </p>
          )}
        </div>
        <ol class="agenda">
          {questions.map(({ contest }) => (
            <li key={contest.id}>
              <Wording contest={contest} />
            </li>
          ))}
        </ol>
        {early && <Preview voter={voter} questions={questions} />}
        {asking && <StartButtons device={device} onStart={begin} />}
        {!early && !asking && <Action label="continue" primary onClick={begin} />}
        {!asking && <OwnDeviceBox device={device} />}
        <hr />
        <ElectionFacts election={voter.election} poll={poll} />
      </section>
      <div role="status">{voter.claimed && <Claimed vote={vote} />}</div>
      {!voter.claimed && <EarlyClaim vote={vote} />}
    </div>
  );
}
