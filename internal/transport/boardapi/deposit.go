package boardapi

const (
	// DepositPath is where a registrar leaves a sealed note with a replica, and fetches it.
	DepositPath = "/deposit"
	// MaxDepositSize bounds that note.
	MaxDepositSize = 256
)
