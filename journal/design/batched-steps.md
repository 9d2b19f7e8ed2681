# Batched steps
