/** What a member can do before the poll opens: read the ballot, and claim the credential. */
import type { ComponentChildren } from "preact";
import { useState } from "preact/hooks";
import type { Poll } from "../client/board.ts";
import type { Voter } from "../client/voter.ts";
import { readSpelling, spell } from "../protocol/code.ts";
import { Busy, Code, Disclosure, Fact, Field, Form, Notice } from "../ui/parts.tsx";
import { OptionName, Own, useText } from "../ui/text.tsx";
import { Action, Dates, Message } from "./screen.tsx";

export function Early({ voter, poll, children }: { voter: Voter; poll: Poll; children: ComponentChildren }) {
  const { manifest } = voter.election;
  return (
    <Message tone="info" icon="clock" title="earlyTitle" text="earlyText">
      <div class="card">
        <Dates manifest={manifest} deadline={poll.deadline} />
      </div>
      <div class="card extras">
        <Disclosure title="earlyRead">
          {manifest.contests.map((contest, i) => (
            <section key={contest.id} class="stack tight">
              <h2>
                <Own text={contest.title} />
              </h2>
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
      </div>
      {children}
    </Message>
  );
}

function isSpelling(typed: string, code: string): boolean {
  try {
    return spell(readSpelling(typed)) === code;
  } catch {
    return false;
  }
}

interface EarlyClaimProps {
  voter: Voter;
  claimed: boolean;
  claim: () => Promise<void>;
  onError: (error: unknown) => void;
}

/** A credential that is claimed days ahead must outlive this browser, so the member first types its recovery code back. */
export function EarlyClaim({ voter, claimed, claim, onError }: EarlyClaimProps) {
  const { t } = useText();
  const [step, setStep] = useState<"offer" | "show" | "type" | "wrong" | "claim">("offer");
  const [code, setCode] = useState("");
  const [typed, setTyped] = useState("");
  async function show() {
    setCode(await voter.recoveryCode());
    setStep("show");
  }
  function submit() {
    if (step === "offer") return void show().catch(onError);
    if (step === "show") {
      setStep("type");
      return;
    }
    if (step === "claim") return;
    if (!isSpelling(typed, code)) {
      setStep("wrong");
      return;
    }
    setStep("claim");
    claim().catch(onError);
  }
  if (claimed) return <Notice tone="good">{t("claimed")}</Notice>;
  const typing = step !== "offer" && step !== "show";
  return (
    <div class="card extras">
      <Disclosure title="earlyClaimTitle">
        <p>{t("earlyClaimText")}</p>
        <Form onSubmit={submit}>
          <div role="status">
            {step === "show" && (
              <dl class="facts">
                <Fact label="recoveryCode" wide>
                  <Code>{code}</Code>
                </Fact>
              </dl>
            )}
            {step === "claim" && <Busy label="claiming" />}
          </div>
          {typing && (
            <Field
              label={t("earlyClaimType")}
              value={typed}
              onInput={setTyped}
              error={step === "wrong" ? "recoveryBad" : undefined}
            />
          )}
          <div class="actions">
            <button class="button">
              {t(typing ? "earlyClaimDo" : step === "show" ? "earlyClaimWritten" : "earlyClaimStart")}
            </button>
            {typing && <Action label="back" onClick={() => setStep("show")} />}
          </div>
        </Form>
      </Disclosure>
    </div>
  );
}
