package chunk

const SyncWidth = syncWidth
