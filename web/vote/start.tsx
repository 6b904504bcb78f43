/** The first screen of a visit: what the member can vote on, and when. Before the poll opens they can read the ballot. */
import type { Poll } from "../client/board.ts";
import type { Voter } from "../client/voter.ts";
import { Action, Disclosure, Heading, Notice } from "../ui/parts.tsx";
import { OptionName, Own, useText } from "../ui/text.tsx";
import { Claimed, EarlyClaim } from "./credential.tsx";
import { Deadline } from "./deadline.tsx";
import type { Place } from "./place.ts";
import { ElectionFacts, Steps } from "./screen.tsx";
import type { Vote } from "./standing.ts";

/** What each screen of the ballot is given. */
export interface BallotProps {
  vote: Vote;
  poll: Poll;
  go: (place: Place) => void;
}

function Preview({ voter }: { voter: Voter }) {
  return (
    <Disclosure title="earlyRead">
      {voter.election.manifest.contests.map((contest, i) => (
        <section key={contest.id} class="stack tight">
          <h3>
            <Own text={contest.title} />
          </h3>
          <p class="prose">
            <Own text={contest.text ?? ""} />
          </p>
          {voter.order(i).map((option) => (
            <p key={option} class="prose">
              <strong>
                <OptionName contest={contest} option={option} />
              </strong>
              <br />
              <Own text={contest.candidates?.[option - 1]?.statement ?? ""} />
            </p>
          ))}
        </section>
      ))}
    </Disclosure>
  );
}

export function Start({ vote, poll, go }: BallotProps) {
  const { t } = useText();
  const { voter } = vote;
  const early = poll.phase === "early";
  const lastMarked = voter.marks().findLastIndex((marked) => marked.length > 0);
  const resumed = lastMarked >= 0;
  return (
    <div class="stack narrow">
      <Steps current="stepMark" />
      <div class="stack tight">
        <Heading key={early}>{t(early ? "earlyTitle" : "startTitle")}</Heading>
        <p class="lead">{t(early ? "earlyText" : voter.claimed ? "startClaimed" : "startText")}</p>
      </div>
      <Deadline vote={vote} poll={poll} />
      {resumed && <Notice tone="info">{t("resumed")}</Notice>}
      <section class="card">
        <h2>{t("onYourBallot")}</h2>
        <ol class="agenda">
          {voter.election.manifest.contests.map((contest) => (
            <li key={contest.id}>
              <Own text={contest.title} />
            </li>
          ))}
        </ol>
        {early ? (
          <Preview voter={voter} />
        ) : (
          <Action
            label={resumed ? "continue" : "start"}
            primary
            onClick={() => go({ is: "contest", index: Math.max(0, lastMarked) })}
          />
        )}
        <hr />
        <ElectionFacts election={voter.election} poll={poll} />
      </section>
      <div role="status">{voter.claimed && <Claimed vote={vote} />}</div>
      {!voter.claimed && <EarlyClaim vote={vote} />}
    </div>
  );
}
