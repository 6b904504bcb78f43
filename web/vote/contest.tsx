/** The screen on which a member marks one contest. */
import type { ComponentChildren } from "preact";
import { useLayoutEffect, useMemo, useRef, useState } from "preact/hooks";
import type { Voter } from "../client/voter.ts";
import { at } from "../protocol/lists.ts";
import type { Contest } from "../protocol/manifest.ts";
import { Heading, Icon } from "../ui/parts.tsx";
import { OptionName, Own, useText } from "../ui/text.tsx";
import { Action, Steps } from "./screen.tsx";

interface MarkingProps {
  contest: Contest;
  /** The options, from 1, in the order to show them. */
  order: readonly number[];
  marked: readonly number[];
  /** `said` is what a screen reader says of the change. */
  onChange: (marked: readonly number[], said: string) => void;
}

function Statement({ contest, option }: { contest: Contest; option: number }) {
  const text = useText();
  const statement = contest.candidates?.[option - 1]?.statement;
  if (!statement) return null;
  return (
    <details>
      <summary aria-label={text.t("statementOf", { name: text.option(contest, option).text })}>
        {text.t("statement")}
      </summary>
      <p class="prose">
        <Own text={statement} />
      </p>
    </details>
  );
}

/** A ranking is made with buttons alone, so it needs no pointer and no dragging. */
function Ranking({ contest, order, marked, onChange }: MarkingProps) {
  const { t, number, option: optionName } = useText();
  const name = (option: number) => optionName(contest, option).text;
  const panel = useRef<HTMLElement>(null);
  const focusNext = useRef<string>(null);
  // Moving or removing a row takes the focus off its button, so the focus is put back.
  useLayoutEffect(() => {
    if (focusNext.current) panel.current?.querySelector<HTMLElement>(focusNext.current)?.focus();
    focusNext.current = null;
  });

  /** Puts an option at a place from 0, or nowhere. */
  function place(option: number, to?: number) {
    const next = marked.filter((each) => each !== option);
    if (to === undefined) {
      onChange(next, t("nowRemoved", { name: name(option) }));
      return;
    }
    next.splice(to, 0, option);
    onChange(next, t("nowRanked", { name: name(option), n: to + 1 }));
  }
  function move(option: number, to: number, tool: "moveUp" | "moveDown") {
    if (to < 0 || to >= marked.length) return;
    focusNext.current = `[data-tool="${tool} ${option}"]`;
    place(option, to);
  }
  function remove(option: number, from: number) {
    const neighbour = marked[from + 1] ?? marked[from - 1];
    focusNext.current = neighbour ? `[data-tool="remove ${neighbour}"]` : "h2";
    place(option);
  }
  const tool = (option: number, key: "moveUp" | "moveDown" | "remove") => ({
    "data-tool": `${key} ${option}`,
    "aria-label": t(key, { name: name(option) }),
  });

  return (
    <div class="ranking">
      <ul class="plain options" aria-label={t("candidates")}>
        {order.map((option) => {
          const rank = marked.indexOf(option) + 1;
          return (
            <li key={option} class={rank ? "option chosen" : "option"}>
              <button
                class="pick"
                aria-pressed={rank > 0}
                aria-label={rank ? t("rankedAs", { name: name(option), n: rank }) : undefined}
                onClick={() => place(option, rank ? undefined : marked.length)}
              >
                <span class="rank" data-rank={rank ? number(rank) : undefined} />
                <OptionName contest={contest} option={option} />
              </button>
              <Statement contest={contest} option={option} />
            </li>
          );
        })}
      </ul>
      <section class="card" ref={panel} aria-labelledby="ranking">
        <h2 id="ranking" tabIndex={-1}>
          {t("yourRanking")}
        </h2>
        {marked.length === 0 ? (
          <p class="muted">{t("rankingEmpty")}</p>
        ) : (
          <ol class="plain choices">
            {marked.map((option, i) => (
              <li key={option}>
                <span class="rank">{number(i + 1)}</span>
                <span class="name">
                  <OptionName contest={contest} option={option} />
                </span>
                <span class="tools">
                  <button
                    {...tool(option, "moveUp")}
                    aria-disabled={i === 0}
                    onClick={() => move(option, i - 1, "moveUp")}
                  >
                    <Icon name="up" />
                  </button>
                  <button
                    {...tool(option, "moveDown")}
                    aria-disabled={i === marked.length - 1}
                    onClick={() => move(option, i + 1, "moveDown")}
                  >
                    <Icon name="down" />
                  </button>
                  <button {...tool(option, "remove")} onClick={() => remove(option, i)}>
                    <Icon name="cross" />
                  </button>
                </span>
              </li>
            ))}
          </ol>
        )}
      </section>
    </div>
  );
}

/** Approval takes up to `seats` ticks, and a motion one answer. */
function Ticks({ contest, order, marked, onChange }: MarkingProps) {
  const { t } = useText();
  const [refused, setRefused] = useState<number>();
  const { seats } = contest;
  function tick(option: number, box: HTMLInputElement) {
    if (!seats) {
      onChange([option], "");
      return;
    }
    const next = box.checked ? [...marked, option] : marked.filter((each) => each !== option);
    const tooMany = next.length > seats;
    setRefused(tooMany ? option : undefined);
    if (tooMany) box.checked = false;
    else onChange(next, t("chosenCount", { n: next.length, total: seats }));
  }
  return (
    <fieldset class="options">
      <legend class="unseen">
        <Own text={contest.title} />
      </legend>
      {order.map((option) => (
        <div key={option} class={marked.includes(option) ? "option chosen" : "option"}>
          <label class="pick">
            <input
              {...(seats ? { type: "checkbox" } : { type: "radio" })}
              name="option"
              autocomplete="off"
              checked={marked.includes(option)}
              onChange={(event: Event) => tick(option, event.currentTarget as HTMLInputElement)}
            />
            <OptionName contest={contest} option={option} />
          </label>
          <Statement contest={contest} option={option} />
          {refused === option && marked.length === seats && (
            <p class="error" role="alert">
              {t("tooMany")}
            </p>
          )}
        </div>
      ))}
    </fieldset>
  );
}

const HELP = { "scottish-stv": "rankHelp", approval: "approveHelp", motion: "motionHelp" } as const;

interface ContestScreenProps {
  voter: Voter;
  index: number;
  marked: readonly number[];
  onChange: (marked: readonly number[]) => void;
  /** Goes to a contest, or past the last to the review. */
  onGo: (index: number) => void;
  before: ComponentChildren;
  after: ComponentChildren;
}

export function ContestScreen({ voter, index, marked, onChange, onGo, before, after }: ContestScreenProps) {
  const { t } = useText();
  const { contests } = voter.election.manifest;
  const contest = at(contests, index);
  const order = useMemo(() => voter.order(index), [voter, index]);
  const [said, setSaid] = useState("");
  function change(next: readonly number[], saying: string) {
    onChange(next);
    setSaid(saying);
  }
  const ranked = contest.rule === "scottish-stv";
  const Marking = ranked ? Ranking : Ticks;
  return (
    <div class={ranked ? "stack" : "stack narrow"}>
      <Steps current="stepMark" />
      {before}
      <div class="stack tight">
        {contests.length > 1 && <p class="eyebrow">{t("contestOf", { n: index + 1, total: contests.length })}</p>}
        <Heading>
          <Own text={contest.title} />
        </Heading>
        {contest.text && (
          <p class="prose">
            <Own text={contest.text} />
          </p>
        )}
        <p class="muted">
          {t(HELP[contest.rule], { n: contest.seats ?? 1 })} {contest.shuffle && t("shuffled")}
        </p>
      </div>
      <Marking contest={contest} order={order} marked={marked} onChange={change} />
      <p class="unseen" role="status">
        {said}
      </p>
      <div class="actions pager">
        {index > 0 && <Action label="back" onClick={() => onGo(index - 1)} />}
        <button class="link" onClick={() => change([], t("cleared"))}>
          {t("clear")}
        </button>
        <Action label={index + 1 < contests.length ? "next" : "toReview"} primary onClick={() => onGo(index + 1)} />
      </div>
      {after}
    </div>
  );
}
