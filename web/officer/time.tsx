/** The control for a time, which an election file writes as "2030-05-01 09:00 Europe/London". */

const WALL_TIME = /^(\d{4}-\d\d-\d\d) (\d\d:\d\d) (\S+)$/;

export const ownZone = () => Intl.DateTimeFormat().resolvedOptions().timeZone;

/** Tells whether the control can hold a text. */
export const isWallTime = (text: string) => text === "" || WALL_TIME.test(text);

interface Props {
  id: string;
  /** What the time is, for the label of its zone. */
  name: string;
  value: string;
  onChange: (text: string) => void;
}

export function TimeInput({ name, value, onChange, ...ties }: Props) {
  const [, date, clock, zone = ownZone()] = WALL_TIME.exec(value) ?? [];
  const wall = date ? `${date}T${clock}` : "";
  function change(wall: string, zone: string) {
    const text = wall && `${wall.replace("T", " ")} ${zone}`;
    if (text !== value) onChange(text);
  }
  // Each key that is pressed makes another time, so the picker is left alone until it loses the focus.
  return (
    <div class="actions">
      <input
        {...ties}
        key={wall}
        type="datetime-local"
        max="9999-12-31T23:59"
        defaultValue={wall}
        onBlur={({ currentTarget }) => change(currentTarget.value, zone)}
      />
      <select
        aria-label={`Time zone for “${name}”`}
        value={zone}
        onChange={({ currentTarget }) => change(wall, currentTarget.value)}
      >
        {[...new Set([zone, "UTC", ...Intl.supportedValuesOf("timeZone")])].sort().map((each) => (
          <option key={each} value={each}>
            {each.replaceAll("_", " ")}
          </option>
        ))}
      </select>
    </div>
  );
}
