/** The form in which the chair writes the next vote. */
import type { ComponentChildren } from "preact";
import { useId } from "preact/hooks";
import type { Meeting, Question, Rule } from "./meeting.ts";

const RULES: Readonly<Record<Rule, string>> = {
  motion: "A motion: For, Against or Abstain",
  approval: "An election: most marks win",
  "scottish-stv": "A ranking: Scottish STV",
  meek: "A ranking: Meek STV",
  ers97: "A ranking: ERS97",
};

export const BLANK: Question = { rule: "motion", title: "" };

/** Leaves out what the question's rule has no use for, and what a contest has beside its question. */
export function tidy({ rule, title, text, majority, quorum, seats = 1, candidates = [], classes }: Question): Question {
  if (rule === "motion") return { rule, title, text, majority, quorum, classes };
  return { rule, title, text, seats, candidates: candidates.filter((name) => name.trim()), classes };
}

function Field({
  label,
  hint,
  children,
}: {
  label: string;
  hint?: string;
  children: (id: string) => ComponentChildren;
}) {
  const id = useId();
  return (
    <div class="field">
      <label for={id}>
        {label} {hint && <span class="note muted">{hint}</span>}
      </label>
      {children(id)}
    </div>
  );
}

type Typed = { currentTarget: { value: string } };

interface Props {
  question: Question;
  classes: Meeting["classes"];
  onChange: (question: Question) => void;
}

export function QuestionFields({ question, classes, onChange }: Props) {
  const set = (change: Partial<Question>) => onChange({ ...question, ...change });
  const bound = (name: "rule" | "title" | "text" | "majority" | "quorum") => ({
    value: question[name] ?? "",
    onInput: (event: Typed) => set({ [name]: event.currentTarget.value }),
  });
  const voting = question.classes ?? classes?.map(({ id }) => id) ?? [];
  function admit(id: string, may: boolean) {
    const ids = may ? [...voting, id] : voting.filter((other) => other !== id);
    set({ classes: ids.length === classes?.length ? undefined : ids });
  }
  return (
    <>
      <Field label="Title">{(id) => <input id={id} type="text" dir="auto" required {...bound("title")} />}</Field>
      <Field label="Kind of vote">
        {(id) => (
          <select id={id} {...bound("rule")}>
            {Object.entries(RULES).map(([rule, name]) => (
              <option key={rule} value={rule}>
                {name}
              </option>
            ))}
          </select>
        )}
      </Field>
      <Field label="Wording" hint="(optional)">
        {(id) => <textarea id={id} rows={3} dir="auto" {...bound("text")} />}
      </Field>
      {question.rule === "motion" ? (
        <div class="pair">
          <Field label="Majority" hint="(such as 2/3; empty for a simple one)">
            {(id) => <input id={id} type="text" {...bound("majority")} />}
          </Field>
          <Field label="Quorum" hint="(such as 100 or 10%; optional)">
            {(id) => <input id={id} type="text" {...bound("quorum")} />}
          </Field>
        </div>
      ) : (
        <div class="pair">
          <Field label="Candidates" hint="(one on each line)">
            {(id) => (
              <textarea
                id={id}
                rows={4}
                dir="auto"
                required
                value={question.candidates?.join("\n") ?? ""}
                onInput={(event) => set({ candidates: event.currentTarget.value.split("\n") })}
              />
            )}
          </Field>
          <Field label="Places to fill">
            {(id) => (
              <input
                id={id}
                type="number"
                min={1}
                max={1000}
                required
                value={question.seats ?? 1}
                onChange={(event) => set({ seats: event.currentTarget.valueAsNumber })}
              />
            )}
          </Field>
        </div>
      )}
      {classes && (
        <fieldset class="field">
          <legend>Who may vote</legend>
          <div class="actions">
            {classes.map(({ id, title }) => (
              <label key={id} class="tick">
                <input
                  type="checkbox"
                  checked={voting.includes(id)}
                  onChange={(event) => admit(id, event.currentTarget.checked)}
                />
                <bdi>{title}</bdi>
              </label>
            ))}
          </div>
        </fieldset>
      )}
    </>
  );
}
