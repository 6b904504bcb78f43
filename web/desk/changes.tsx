/** What an officer can change after the call. The desk words each question, and nothing is signed before it is answered. */
import { useState } from "preact/hooks";
import { TimeInput } from "../officer/time.tsx";
import { Notice } from "../ui/parts.tsx";
import { useWatch } from "../ui/watch.ts";
import { askCall, type Order, type Reply, type State } from "./api.ts";
import { Failure, Question, useStep } from "./parts.tsx";
import { wallTime } from "./words.ts";

const WORDS = {
  extend: ["Extend the poll?", "Extend it"],
  withdraw: ["Withdraw this candidate?", "Withdraw"],
  stop: ["Stop the poll?", "Stop it"],
  end: ["End the poll in this outage?", "End it"],
} as const;

interface Props {
  state: State;
  give: (order: Order) => void;
}

function Extend({ state, give }: Props) {
  const [closes, setCloses] = useState(() => wallTime(state.closes, state.zone));
  return (
    <div class="stack">
      <div class="field">
        <label for="closes">New closing time</label>
        <TimeInput id="closes" name="New closing time" value={closes} onChange={setCloses} />
      </div>
      <div class="actions">
        <button class="button" onClick={() => give({ do: "extend", closes })}>
          Extend the poll
        </button>
      </div>
    </div>
  );
}

function Withdraw({ state, give }: Props) {
  const { value: contests, error } = useWatch(
    () => askCall(state.name)("candidates", null),
    () => undefined,
    [state.history?.length],
  );
  const [chosen, choose] = useState("");
  function submit(event: SubmitEvent) {
    const [contest = "", candidate] = chosen.split(" ");
    event.preventDefault();
    give({ do: "withdraw", contest, candidate: Number(candidate) });
  }
  return (
    <form class="stack" onSubmit={submit}>
      <Failure error={error} />
      <div class="field">
        <label for="candidate">Candidate</label>
        <select id="candidate" required value={chosen} onChange={({ currentTarget }) => choose(currentTarget.value)}>
          <option value="">Choose one</option>
          {contests?.map(({ id, title, candidates }) => (
            <optgroup key={id} label={title}>
              {Object.entries(candidates).map(([number, name]) => (
                <option key={number} value={`${id} ${number}`}>
                  {name}
                </option>
              ))}
            </optgroup>
          ))}
        </select>
      </div>
      <div class="actions">
        <button class="button">Withdraw the candidate</button>
      </div>
    </form>
  );
}

export function Changes({ state }: { state: State }) {
  const [asked, setAsked] = useState<{ order: Order; reply: Reply }>();
  const [isWithdrawing, setWithdrawing] = useState(false);
  const { run, shown } = useStep("Asking the election’s servers…");
  const { stage, closes } = state;
  if (!["setup", "approved", "voting", "closing"].includes(stage) || closes === 0) return null;
  const send = async (order: Order, agreed?: string) =>
    setAsked({ order, reply: await askCall(state.name)("change", { ...order, agreed }) });
  function give(order: Order) {
    setAsked(undefined);
    run(() => send(order));
  }
  const button = (order: Order, label: string) => (
    <button class="button" onClick={() => give(order)}>
      {label}
    </button>
  );
  return (
    <section class="card">
      <h2>Changes</h2>
      <div class="extras">
        <details>
          <summary>Give members more time</summary>
          <Extend {...{ state, give }} />
        </details>
        {state.candidates && (
          <details onToggle={() => setWithdrawing(true)}>
            <summary>Withdraw a candidate</summary>
            {isWithdrawing && <Withdraw {...{ state, give }} />}
          </details>
        )}
      </div>
      {(state.held_open || (state.closes_by_hand && stage === "voting")) && (
        <div class="actions">
          {state.held_open ? button({ do: "end" }, "End the poll") : button({ do: "stop" }, "Stop the poll now")}
        </div>
      )}
      {shown}
      <div role="status">{asked && !asked.reply.question && <Notice tone="good">{asked.reply.effect}</Notice>}</div>
      {asked?.reply.question && (
        <Question
          title={WORDS[asked.order.do][0]}
          yes={WORDS[asked.order.do][1]}
          step={() => send(asked.order, asked.reply.effect)}
          onClose={() => setAsked(undefined)}
        >
          <p class="prose">{asked.reply.question}</p>
        </Question>
      )}
    </section>
  );
}
