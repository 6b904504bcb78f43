/** The first screen, which takes one voting code for each registrar. It sends nothing about a code that is typed. */
import type { ComponentChildren } from "preact";
import { useMemo, useState } from "preact/hooks";
import type { Board } from "../client/board.ts";
import type { Poll } from "../client/poll.ts";
import type { CodePage } from "../protocol/codepages.ts";
import type { Election } from "../protocol/manifest.ts";
import { readCode, splitCodes, type TypedCode } from "../ui/code.ts";
import { Field, Form } from "../ui/forms.tsx";
import { Disclosure, Heading, Icon, Notice } from "../ui/parts.tsx";
import { Own, useText, type Key } from "../ui/text.tsx";
import { CodePageLinks } from "./codepages.tsx";
import { ElectionFacts, Steps } from "./screen.tsx";
import { useIsUsed } from "./used.ts";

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

interface CodeFormProps {
  election: Election;
  /** What the member has typed, or their links have given, so far. */
  given: readonly string[];
  onEdit: (typed: string[]) => void;
  onCodes: (codes: TypedCode[]) => void;
}

export function CodeForm({ election, given, onEdit, onCodes }: CodeFormProps) {
  const { t } = useText();
  const typed = election.cards.registrar.map((_, i) => given[i] ?? "");
  const signsIn = election.manifest.code_pages?.some((page) => page.portal);
  // What a link gave is judged at once, and what is being typed only when the member goes on.
  const [editing, setEditing] = useState<readonly number[]>([]);
  const [tried, setTried] = useState(false);

  function submit() {
    const codes = completeSet(election, typed);
    if (codes) onCodes(codes);
    setTried(true);
    setEditing([]);
  }
  function edit(field: number, value: string) {
    // Several codes that are pasted into one field go on into the next ones.
    const codes = splitCodes(value);
    const values = codes.length > 1 && codes.length <= typed.length ? codes : [value];
    onEdit(typed.map((text, i) => values[(i - field + typed.length) % typed.length] ?? text));
    setEditing([...editing, field]);
  }

  return (
    <Form onSubmit={submit}>
      {judge(election, typed).map((verdict, i) => (
        <Field
          key={i}
          label={typed.length > 1 ? t("codeNumbered", { n: i + 1 }) : t("code")}
          value={typed[i] ?? ""}
          onInput={(value) => edit(i, value)}
          hint={verdict === "codeMissing" && !signsIn ? verdict : "codeFormat"}
          error={typeof verdict === "string" && (tried || typed[i]) && !editing.includes(i) ? verdict : undefined}
          success={typeof verdict === "string" ? undefined : "codeAccepted"}
        />
      ))}
      <div class="actions">
        <button class="button primary">{t("continue")}</button>
      </div>
    </Form>
  );
}

const PROMISES = [
  ["lock", "promiseSecret", "promiseSecretText"],
  ["receipt", "promiseReceipt", "promiseReceiptText"],
  ["eye", "promiseOpen", "promiseOpenText"],
] as const;

/** The reader is `new`, has given one code and needs `more`, or has been `away` for long enough to lock the page. */
export type Greeting = "new" | "more" | "away";

const GREETINGS = {
  signIn: ["welcomeTitle", "welcomeSignIn"],
  signedIn: ["welcomeTitle", "welcomeSignedIn"],
  more: ["welcomeMoreTitle", "welcomeMoreText"],
  used: ["usedTitle", "welcomeUsedText"],
  away: ["leftTitle", "welcomeAway"],
  closing: ["closedTitle", "welcomeClosing"],
  finishing: ["closingTitle", "welcomeClosing"],
  closed: ["closedTitle", "welcomeClosed"],
} as const;

interface WelcomeProps extends Omit<CodeFormProps, "election"> {
  board: Board;
  poll?: Poll;
  greeting: Greeting;
  /** A code that came in a link, if others are still needed. */
  linked?: TypedCode;
  children: ComponentChildren;
}

export function Welcome({ board, poll, greeting, linked, given, onEdit, onCodes, children }: WelcomeProps) {
  const { t } = useText();
  const { election } = board;
  const { length: letters } = election.cards.registrar;
  const closed = poll?.phase === "closed";
  const used = useIsUsed(board, linked);
  const verdicts = judge(election, given);
  const pages = election.manifest.code_pages ?? [];
  const portals = pages.filter((page) => page.portal);
  const lacks = ({ registrar }: CodePage) =>
    verdicts.every((code) => typeof code === "string" || code.registrar !== registrar);
  // Signing in leaves the page and would lose a typed code, so it comes first. Typing does not rearrange the screen.
  const signIns = useMemo(() => portals.filter(lacks), [linked]);
  const step = signIns.length > 0 ? "signIn" : "signedIn";
  const arrival = portals.length > 0 && greeting !== "away" ? step : greeting;
  // A member whose visit has locked may well have been in time.
  const closing = poll?.phase === "closing" && (greeting === "away" ? "finishing" : "closing");
  const occasion = used ? "used" : closed ? "closed" : closing || arrival;
  const fold = signIns.length > 0 ? "typeInstead" : closed && greeting === "new" && "welcomeLookUp";
  const [title, lead] =
    occasion === "new" ? (["welcomeTitle", letters > 1 ? "welcomeMany" : "welcomeOne"] as const) : GREETINGS[occasion];
  const form = <CodeForm election={election} given={given} onEdit={onEdit} onCodes={onCodes} />;
  return (
    <div class="stack narrow">
      {!closed && !used && <Steps current="stepCode" />}
      <div class="stack tight">
        <Heading key={title}>{t(title)}</Heading>
        {occasion === "new" && election.manifest.introduction && (
          <p class="prose">
            <Own text={election.manifest.introduction} />
          </p>
        )}
        <p class="lead">{t(lead, { n: letters })}</p>
      </div>
      <div role="status">{poll?.phase === "early" && <Notice tone="warn" title={t("earlyTitle")} />}</div>
      <div class="card">
        <CodePageLinks election={election} pages={signIns} />
        {fold ? <Disclosure title={fold}>{form}</Disclosure> : form}
        {!closed && !used && (
          <CodePageLinks election={election} pages={pages.filter((page) => !page.portal && lacks(page))} />
        )}
        <hr />
        <ElectionFacts election={election} poll={poll} />
      </div>
      {!closed && !used && (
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
      )}
      {children}
    </div>
  );
}
