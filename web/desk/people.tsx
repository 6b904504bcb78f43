/** Where a secretary gives and revokes personal links. */
import { useState } from "preact/hooks";
import { textOf } from "../officer/settings.ts";
import { Heading, Notice } from "../ui/parts.tsx";
import { useWatch } from "../ui/watch.ts";
import { askDesk, type Overview, type Person } from "./api.ts";
import { Failure, Question, useStep } from "./parts.tsx";

export function PeopleScreen({ overview }: { overview: Overview }) {
  const [given, setGiven] = useState<{ name: string; link: string }>();
  const [leaving, setLeaving] = useState<Person>();
  const [changes, setChanges] = useState(0);
  const { value: people, error } = useWatch(
    () => askDesk("people", null),
    () => undefined,
    [changes],
  );
  const { run, shown } = useStep();
  const titleOf = (id: string) => overview.offices.find((office) => office.id === id)?.title ?? id;
  async function add(form: HTMLFormElement) {
    const data = new FormData(form);
    const person = {
      name: textOf(data.get("name")),
      secretary: data.has("secretary"),
      offices: data.getAll("office").map(textOf),
    };
    setGiven({ name: person.name, link: await askDesk("people/add", person) });
    setChanges(changes + 1);
    form.reset();
  }
  function submit(event: SubmitEvent & { currentTarget: HTMLFormElement }) {
    const form = event.currentTarget;
    event.preventDefault();
    run(() => add(form));
  }
  async function remove({ name }: Person) {
    await askDesk("people/remove", name);
    setLeaving(undefined);
    setGiven(undefined);
    setChanges(changes + 1);
  }
  return (
    <div class="stack narrow">
      <Heading>People</Heading>
      <Failure error={error} />
      <section class="card">
        <h2>Who has a link</h2>
        <ul class="plain rows">
          {people?.map((person) => (
            <li key={person.name}>
              <div>
                <strong dir="auto">{person.name}</strong>
                <p class="muted">
                  {person.secretary ? "Secretary, with every office" : person.offices?.map(titleOf).join(", ")}
                </p>
              </div>
              {person.name !== overview.name && (
                <button
                  class="link"
                  aria-label={`Revoke the link of ${person.name}`}
                  onClick={() => setLeaving(person)}
                >
                  Revoke the link
                </button>
              )}
            </li>
          ))}
        </ul>
      </section>
      <form class="card" onSubmit={submit}>
        <h2>Give a link</h2>
        <div class="field">
          <label for="name">Name</label>
          <input id="name" name="name" type="text" required autocomplete="off" aria-describedby="name-hint" />
          <p id="name-hint" class="muted">
            A name that is above gets a new link and these offices, and its old link stops working.
          </p>
        </div>
        <div class="field">
          <fieldset class="choices">
            <legend>Offices</legend>
            <label class="tick">
              <input type="checkbox" name="secretary" /> All of them, as a secretary who can also give links
            </label>
            {overview.offices.map(({ id, title }) => (
              <label key={id} class="tick">
                <input type="checkbox" name="office" value={id} /> {title}
              </label>
            ))}
          </fieldset>
        </div>
        <div class="actions">
          <button class="button primary">Make the link</button>
        </div>
        {shown}
        <div role="status">
          {given && (
            <Notice tone="good" title={`Send this link to ${given.name} alone. It is not shown again.`}>
              <div class="field">
                <input
                  type="text"
                  readOnly
                  aria-label="The personal link"
                  value={given.link}
                  onFocus={({ currentTarget }) => currentTarget.select()}
                />
              </div>
            </Notice>
          )}
        </div>
      </form>
      {leaving && (
        <Question
          title={`Revoke the link of ${leaving.name}?`}
          yes="Revoke it"
          step={() => remove(leaving)}
          onClose={() => setLeaving(undefined)}
        >
          <p>They are signed out at once. Their offices’ drafts and elections stay.</p>
        </Question>
      )}
    </div>
  );
}
