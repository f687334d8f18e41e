"""The systems and workloads of compare_data_path.py."""
