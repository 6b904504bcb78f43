package store

// FormerClerks returns the hash of each clerk's credential, by name, as the third release kept them here.
func (d *DB) FormerClerks() (map[string][]byte, error) {
	var name string
	var hash []byte
	clerks := map[string][]byte{}
	return clerks, d.scan("SELECT name, credential FROM clerks", nil, []any{&name, &hash}, func() error {
		clerks[name] = hash
		return nil
	})
}

// DropFormerClerks keeps them out of later copies of the database.
func (d *DB) DropFormerClerks() error { return d.scan("DELETE FROM clerks", nil, nil, nil) }
