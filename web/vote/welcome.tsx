/** The first screen, which takes one voting code for each registrar. It sends nothing about them. */
import type { ComponentChildren } from "preact";
import { useState } from "preact/hooks";
import type { Board } from "../client/board.ts";
import type { Poll } from "../client/poll.ts";
import type { Election } from "../protocol/manifest.ts";
import { readCode, splitCodes, type TypedCode } from "../ui/code.ts";
import { Field, Form } from "../ui/forms.tsx";
import { Heading, Icon, Notice } from "../ui/parts.tsx";
import { Own, useText, type Key } from "../ui/text.tsx";
import { ElectionFacts, Steps } from "./screen.tsx";

/** Returns, for each field, its code or what is wrong with it. */
function judge(election: Election, typed: readonly string[]): (TypedCode | Key)[] {
  const good: TypedCode[] = [];
  return typed.map((text) => {
    if (!text.trim() && good.length > 0) return "codeMissing";
    const code = readCode(election, text);
    if (typeof code === "string") return code;
    if (good.some((other) => other.slot !== code.slot || other.class !== code.class)) return "codeMismatch";
    if (good.some(({ registrar }) => registrar === code.registrar)) return "codeRepeated";
    good.push(code);
    return code;
  });
}

/** Returns a member's codes in the registrars' order, if they are all there and right. */
export function completeSet(election: Election, typed: readonly string[]): TypedCode[] | undefined {
  const codes = judge(election, typed).filter((code) => typeof code !== "string");
  const complete = codes.length === election.cards.registrar.length;
  return complete ? codes.sort((a, b) => a.registrar - b.registrar) : undefined;
}

const PROMISES = [
  ["lock", "promiseSecret", "promiseSecretText"],
  ["receipt", "promiseReceipt", "promiseReceiptText"],
  ["eye", "promiseOpen", "promiseOpenText"],
] as const;

const PHASE_TITLES = { early: "earlyTitle", closing: "closingTitle", closed: "closedTitle" } as const;

interface WelcomeProps {
  board: Board;
  poll?: Poll;
  /** What the member's links have given so far. */
  given: readonly string[];
  onCodes: (codes: TypedCode[]) => void;
  children: ComponentChildren;
}

export function Welcome({ board, poll, given, onCodes, children }: WelcomeProps) {
  const { t } = useText();
  const { election } = board;
  const [typed, setTyped] = useState(election.cards.registrar.map((_, i) => given[i] ?? ""));
  const [tried, setTried] = useState(typed.map((text) => text !== ""));

  function submit() {
    const codes = completeSet(election, typed);
    if (codes) onCodes(codes);
    else setTried(typed.map(() => true));
  }
  function edit(field: number, value: string) {
    // Several codes that are pasted into one field go on into the next ones.
    const codes = splitCodes(value);
    const values = codes.length > 1 && codes.length <= typed.length ? codes : [value];
    setTyped(typed.map((text, i) => values[(i - field + typed.length) % typed.length] ?? text));
    setTried(tried.map((was, i) => was && i !== field));
  }

  const several = typed.length > 1;
  return (
    <div class="stack narrow">
      <Steps current="stepCode" />
      <div class="stack tight">
        <Heading>{t("welcomeTitle")}</Heading>
        {election.manifest.introduction && (
          <p class="prose">
            <Own text={election.manifest.introduction} />
          </p>
        )}
        <p class="lead">{t(several ? "welcomeMany" : "welcomeOne", { n: typed.length })}</p>
      </div>
      <div role="status">
        {poll && poll.phase !== "open" && <Notice tone="warn" title={t(PHASE_TITLES[poll.phase])} />}
      </div>
      <div class="card">
        <Form onSubmit={submit}>
          {judge(election, typed).map((verdict, i) => (
            <Field
              key={i}
              label={several ? t("codeNumbered", { n: i + 1 }) : t("code")}
              value={typed[i] ?? ""}
              onInput={(value) => edit(i, value)}
              hint={verdict === "codeMissing" ? verdict : "codeFormat"}
              error={typeof verdict === "string" && tried[i] ? verdict : undefined}
              success={typeof verdict === "string" ? undefined : "codeAccepted"}
            />
          ))}
          <div class="actions">
            <button class="button primary">{t("continue")}</button>
          </div>
        </Form>
        <hr />
        <ElectionFacts election={election} poll={poll} />
      </div>
      <ul class="plain promises">
        {PROMISES.map(([icon, title, text]) => (
          <li key={icon}>
            <strong>
              <Icon name={icon} /> {t(title)}
            </strong>
            <p class="muted">{t(text)}</p>
          </li>
        ))}
      </ul>
      {children}
    </div>
  );
}
